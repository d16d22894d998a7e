"""The encoding of messages.

A field is added at the end of a message, with a default. An earlier release ignores it, and
skips a message of a type that it does not know.
"""

from collections.abc import Callable
from typing import Any, get_args

import msgspec


def _create_tag(class_name: str) -> str:
    return f"{class_name}/1"


class _Envelope(msgspec.Struct, array_like=True):
    tag: str


class WireMessage(msgspec.Struct, frozen=True, array_like=True, tag=_create_tag):
    """The base of all messages. The tag carries the protocol version."""


encode_message = msgspec.msgpack.Encoder().encode


def create_decoder(message_type: Any) -> Callable[[bytes | memoryview], Any]:
    """Return a function that decodes a frame, or returns None for a later release's new type."""
    decode, decode_array = (msgspec.msgpack.Decoder(x).decode for x in (message_type, _Envelope))

    def decode_frame(frame: bytes | memoryview) -> Any:
        try:
            return decode(frame)
        except msgspec.ValidationError:
            known_types = *WireMessage.__subclasses__(), *get_args(message_type)
            tag = decode_array(frame).tag
            if tag.endswith(_create_tag("")) and all(
                tag != each.__struct_config__.tag for each in known_types
            ):
                return None
            raise

    return decode_frame
