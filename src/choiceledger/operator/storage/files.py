"""The file that holds an operator's epoch key."""

import hashlib
import logging
from pathlib import Path
from typing import Literal

import msgspec

from choiceledger.operator.keys import EpochKey
from choiceledger.privacy.masks import PRIVATE_KEY_SIZE, derive_public_key
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.files import sync_directory, write_file_atomically

logger = logging.getLogger(__name__)

_KEY_FILE_NAME = "epoch-key.json"


class _KeyFile(msgspec.Struct):
    """Earlier releases wrote no checksum."""

    format_version: Literal[1]
    key: EpochKey
    checksum: str | None = None

    def __post_init__(self) -> None:
        if (
            self.checksum not in (None, _compute_checksum(self.key))
            or len(self.key.private_key) != PRIVATE_KEY_SIZE
            or derive_public_key(self.key.private_key) != self.key.public_key
        ):
            raise ValueError("the key is damaged")


def _compute_checksum(key: EpochKey) -> str:
    return hashlib.sha256(msgspec.json.encode(key)).hexdigest()


class KeyFile:
    """Stores the epoch key. A lost key is replaced, which costs each node a new session."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / _KEY_FILE_NAME

    def load_key(self) -> EpochKey | None:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_KeyFile).key
        except FileNotFoundError:
            return None
        except DECODE_ERRORS:
            logger.warning("%s is corrupt; a new key will be published", self._path)
            return None

    def save_key(self, key: EpochKey | None) -> None:
        if key is None:
            self._path.unlink(missing_ok=True)
            sync_directory(self._path.parent)
        else:
            content = msgspec.json.encode(_KeyFile(1, key, _compute_checksum(key)))
            write_file_atomically(self._path, content)
