"""The private links that hosts have issued in place of lost or leaked ones.

A resident's enrolled key names them for ever: on nodes, in moves and in histories. A replacement
changes only which key may sign for them. See journal/link-replacement.md.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from choiceledger.ledger.entries import IssuedLink


class RecordedLink(NamedTuple):
    """commit_index differs from link.index if the link was returned after a forced recovery."""

    link: IssuedLink
    commit_index: int


class LinkReplacement(msgspec.Struct, frozen=True):
    """How a resident's record and an audit describe a link that a host has issued.

    Attributes:
        was_revoked: whether the resident's consent was withdrawn at the time.
        renewal_index: if so, the log index of the grant that has ended that revocation, if any.
    """

    resident_id: str
    node: str
    commit_index: int
    time_ms: int
    was_revoked: bool
    renewal_index: int | None


@dataclass(eq=False, repr=False)
class LinkTable:
    """links is by resident index, in order of issue. Only the last one is valid."""

    links: dict[int, list[RecordedLink]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._rows = {
            each.link.public_key: row for row, links in self.links.items() for each in links
        }

    def find_row(self, public_key: bytes) -> int | None:
        return self._rows.get(public_key)

    def find_current_link(self, row: int) -> IssuedLink | None:
        return self.links[row][-1].link if row in self.links else None

    def list_links(self, row: int) -> list[RecordedLink]:
        return self.links.get(row, [])

    def add_link(self, row: int, link: IssuedLink, commit_index: int) -> None:
        """link.public_key must be new."""
        links = self.links.setdefault(row, [])
        links.append(RecordedLink(link, commit_index))
        links.sort(key=lambda each: each.link.position)
        self._rows[link.public_key] = row
