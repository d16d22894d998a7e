"""Network addresses, written HOST:PORT or [IPV6]:PORT."""

import base64
import ipaddress
import re

from choiceledger.errors import ChoiceLedgerError

_ADDRESS_PATTERN = re.compile(r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:]+)):(?P<port>[0-9]{1,5})")
_HOST_NAME_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*")


class AddressError(ChoiceLedgerError):
    """An address or host name is malformed."""


def parse_address(text: str) -> tuple[str, int]:
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or int(match["port"]) > 65535:
        raise AddressError(f"address {text!r} is not HOST:PORT or [IPV6]:PORT")
    host = match["ipv6"] or match["host"]
    parse_host(host)
    return host, int(match["port"])


def parse_host(text: str) -> str | ipaddress.IPv4Address | ipaddress.IPv6Address:
    """Return an IP address as an object and a host name unchanged."""
    try:
        return ipaddress.ip_address(text)
    except ValueError:
        if not _HOST_NAME_PATTERN.fullmatch(text):
            raise AddressError(f"host {text!r} is not an ASCII host name or IP address") from None
        return text


def format_private_link(operator_address: str, seed: bytes) -> str:
    fragment = base64.urlsafe_b64encode(seed).decode().rstrip("=")
    return f"https://{operator_address}/resident#{fragment}"
