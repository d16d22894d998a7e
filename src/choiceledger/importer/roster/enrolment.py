"""Gives residents their keys, and hands the private ones to the host as links."""

import base64
import secrets
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

import msgspec
from nacl.signing import SigningKey

from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.table_files import TableFile
from choiceledger.node.store.diary_store import DiaryStore, StoredResident
from choiceledger.node.store.residents import ResidentRow, format_csv
from choiceledger.transport.addresses import format_private_link
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.files import write_file_atomically

_SEED_BYTES = 32
_ID_CONFLICT_REMEDY = (
    "may be another person's; residents whose identifiers this node uses need a node of their own"
)


class LinkFile:
    """DIRECTORY/links.csv, which the host deletes once every resident has their link.

    Links are saved before the store that holds their public keys. An import that is repeated after
    an interruption finds them here, so no resident is enrolled under a lost key or gets two links.
    """

    def __init__(self, directory: Path, operator_address: str | None) -> None:
        self.path = DiaryStore(directory).links_path
        self._directory = directory
        self._operator_address = operator_address
        self._links: dict[str, str] = {}
        self.issued_count = 0
        if self.path.exists():
            table = TableFile(self.path, "resident_id")
            table.require_columns(["link"])
            for batch in table.read_batches():
                resident_ids = batch.get_cells("resident_id").parse_values(str)
                links = batch.get_cells("link").parse_values(_validate_link)
                self._links.update(zip(resident_ids, links, strict=True))

    def issue_seed(self, resident_id: str) -> bytes:
        """Return the resident's private key, from an unsaved new link unless there is a link."""
        if resident_id not in self._links:
            if self._operator_address is None:
                self._operator_address = Credentials.load(self._directory).link_address
            seed = secrets.token_bytes(_SEED_BYTES)
            self._links[resident_id] = format_private_link(self._operator_address, seed)
        self.issued_count += 1
        return _decode_seed(self._links[resident_id])

    def save_links(self, obsolete_ids: Collection[str]) -> None:
        if self.issued_count or not self._links.keys().isdisjoint(obsolete_ids):
            rows = (row for row in self._links.items() if row[0] not in obsolete_ids)
            text = format_csv(("resident_id", "link"), rows)
            write_file_atomically(self.path, text.encode())


def _decode_seed(link: str) -> bytes:
    return base64.urlsafe_b64decode(link.partition("#")[2] + "=")


def _validate_link(link: str) -> str:
    if len(_decode_seed(link)) != _SEED_BYTES:
        raise ValueError(f"the link does not end with a key of {_SEED_BYTES} bytes")
    return link


def merge_residents(
    stored: Sequence[StoredResident],
    rows: Sequence[ResidentRow],
    get_seed: Callable[[str], bytes],
    erased_ids: Collection[str] = (),
    replace_keys: bool = False,
    enrolled_keys: Mapping[str, bytes] | None = None,
) -> list[StoredResident]:
    """Return the stored residents, updated from rows, and then the new ones.

    A stored resident keeps the row, the erasure and, unless replace_keys, the key. get_seed
    supplies the private key of a new resident whose row has no public key. A key in enrolled_keys
    never changes, since under another node's name a second key would get a new allowance.
    """
    enrolled_keys = enrolled_keys or {}
    residents = {each.resident_id: each for each in restore_enrolled_keys(stored, enrolled_keys)}
    for row in rows:
        previous = residents.get(row.resident_id)
        if row.public_key not in (None, enrolled_keys.get(row.resident_id, row.public_key)):
            raise InputError(
                f"resident {row.resident_id!r} is enrolled with another public_key, so the row "
                f"{_ID_CONFLICT_REMEDY}. If it is the same person, leave public_key empty"
            )
        if previous and row.public_key not in (None, previous.public_key) and not replace_keys:
            raise InputError(
                f"resident {row.resident_id!r} is stored with another public_key, so the row "
                f"{_ID_CONFLICT_REMEDY}. Only to restore this node's own saved keys after a lost "
                "disk, import all files with --replace"
            )
        public_key = enrolled_keys.get(row.resident_id) or row.public_key
        public_key = public_key or (previous.public_key if previous else None)
        residents[row.resident_id] = StoredResident(
            row.resident_id,
            public_key or bytes(SigningKey(get_seed(row.resident_id)).verify_key),
            row.purposes,
            row.epsilon_allowance,
            row.institutions,
            row.columns,
            row.expires_at_ms,
            row.is_erased or bool(previous and previous.is_erased),
        )
    for resident_id in erased_ids:
        residents[resident_id] = msgspec.structs.replace(residents[resident_id], is_erased=True)
    owners: dict[bytes, str] = {}
    for resident_id, resident in residents.items():
        if (owner := owners.setdefault(resident.public_key, resident_id)) != resident_id:
            raise InputError(f"residents {owner!r} and {resident_id!r} have the same public_key")
    return list(residents.values())


def restore_enrolled_keys(
    residents: Sequence[StoredResident], enrolled_keys: Mapping[str, bytes]
) -> list[StoredResident]:
    return [
        msgspec.structs.replace(
            each, public_key=enrolled_keys.get(each.resident_id, each.public_key)
        )
        for each in residents
    ]


def count_changed_rules(before: Sequence[StoredResident], after: Sequence[StoredResident]) -> int:
    return sum(
        msgspec.structs.replace(new, is_erased=old.is_erased, public_key=old.public_key) != old
        for old, new in zip(before, after, strict=False)
    )
