"""The links that an operator or a relay keeps to its peers."""

import asyncio
from collections.abc import Iterable
from typing import NoReturn

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.protocol.wire import encode_message
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import Link, LinkHandler, maintain_link


class LinkTable:
    """The open links to each peer. A peer may have several; the newest one carries messages."""

    def __init__(self) -> None:
        self._links: dict[str, list[Link]] = {}

    def add_link(self, link: Link) -> None:
        self._links.setdefault(link.peer.name, []).append(link)

    def remove_link(self, link: Link) -> bool:
        """Return whether link was the last one to its peer."""
        links = self._links[link.peer.name]
        links.remove(link)
        if not links:
            del self._links[link.peer.name]
        return not links

    def send_message(self, name: str, message: msgspec.Struct) -> None:
        """Send message, or drop it if there is no link to name."""
        if links := self._links.get(name):
            links[-1].send(encode_message(message))


class OperatorDialer:
    """Keeps a link open to each operator of a changing membership.

    It also tries the address in the credentials, which is newer after a restore on other machines.
    """

    def __init__(self, credentials: Credentials, handler: LinkHandler) -> None:
        self._credentials = credentials
        self._handler = handler
        self._tasks: dict[Member, asyncio.Task[NoReturn]] = {}

    def set_members(self, members: Iterable[Member]) -> None:
        expected = set(members)
        for member in self._tasks.keys() - expected:
            self._tasks.pop(member).cancel()
        for member in expected - self._tasks.keys():
            candidates = member, *self._credentials.operators
            addresses = dict.fromkeys(m.peer_address for m in candidates if m.name == member.name)
            self._tasks[member] = asyncio.create_task(
                maintain_link(
                    list(addresses),
                    self._credentials,
                    Role.OPERATOR,
                    self._handler,
                    member.name,
                )
            )
