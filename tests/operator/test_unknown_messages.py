"""A later release's new type of message must not close a link, although a malformed frame does."""

import msgspec
import pytest

from choiceledger.operator.messages import PeerMessage
from choiceledger.protocol.messages import (
    NodeToRelay,
    OperatorToRelay,
    RelayToNode,
    RelayToOperator,
)
from choiceledger.protocol.wire import create_decoder

DIRECTIONS = (
    PeerMessage,
    OperatorToRelay,
    RelayToOperator,
    RelayToNode,
    NodeToRelay,
)


@pytest.mark.parametrize("direction", DIRECTIONS, ids=range(5))
def test_only_an_unknown_type_is_skipped(direction):
    decode_frame = create_decoder(direction)
    assert decode_frame(msgspec.msgpack.encode(["LaterMessage/1", {"a": [1]}, b""])) is None
    for content in (["View/1"], ["NodeAnswer/1", 1], ["LaterMessage/2"], [1], {}, []):
        with pytest.raises(msgspec.ValidationError):
            decode_frame(msgspec.msgpack.encode(content))
