"""One party's credentials, stored in DIRECTORY/credentials/.

    identity.pem      the party's certificate and private key
    authority.pem     the consortium's certificate
    consortium.json   the ledger's genesis hash, and the addresses at the time of issue

They are read once, so a process restarts to use renewed credentials.
"""

import datetime
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal, Self, TypeVar

import msgspec
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from choiceledger.consensus.entries import Member
from choiceledger.transport.authority import CertifiedKey
from choiceledger.transport.files import create_directory, write_file_atomically
from choiceledger.transport.identity import CredentialError, Role, verify_certificate

CREDENTIALS_DIRECTORY_NAME = "credentials"
IDENTITY_FILE_NAME = "identity.pem"
AUTHORITY_FILE_NAME = "authority.pem"
PROFILE_FILE_NAME = "consortium.json"

_Decoded = TypeVar("_Decoded")


class ConsortiumProfile(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True
):
    """What a party needs to find the consortium and recognize its ledger.

    public_addresses are those under which the operators serve certificates that browsers trust.
    link_address is a name of the consortium's own that leads to any operator.
    """

    format_version: Literal[1]
    genesis_hash: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    operators: Annotated[tuple[Member, ...], msgspec.Meta(min_length=1)]
    relay_addresses: tuple[str, ...]
    public_addresses: tuple[str, ...] = ()
    link_address: str | None = None

    def encode_json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self)) + b"\n"


class Credentials:
    def __init__(
        self, directory: Path, key: CertifiedKey, authority_der: bytes, profile: ConsortiumProfile
    ) -> None:
        self.identity = verify_certificate(key.certificate_der, authority_der)
        self.certificate_der = key.certificate_der
        self.expires_at = key.certificate.not_valid_after_utc
        self.authority_der = authority_der
        self.genesis_hash = bytes.fromhex(profile.genesis_hash)
        self.profile = profile
        self.operators = profile.operators
        self.relay_addresses = profile.relay_addresses
        self.public_addresses = profile.public_addresses
        # Private links name this address. Browsers do not trust the consortium's authority.
        self.link_address = profile.link_address or next(
            iter(profile.public_addresses), profile.operators[0].http_address
        )
        self._private_key = key.private_key
        self._identity_path = directory.absolute() / CREDENTIALS_DIRECTORY_NAME / IDENTITY_FILE_NAME

    @classmethod
    def load(cls, directory: Path, expected_role: Role | None = None) -> Self:
        """Read DIRECTORY/credentials/, and reject credentials that no peer would accept."""
        source = directory / CREDENTIALS_DIRECTORY_NAME
        key = read_key(source / IDENTITY_FILE_NAME)
        authority_der = read_authority(source / AUTHORITY_FILE_NAME)
        profile = read_profile(source / PROFILE_FILE_NAME)
        credentials = cls(directory, key, authority_der, profile)
        identity = credentials.identity
        if expected_role not in (None, identity.role):
            raise CredentialError(f"{source} identifies {identity}; expected role {expected_role}")
        if credentials.expires_at < datetime.datetime.now(datetime.UTC):
            raise CredentialError(
                f"the certificate of {identity} expired on {credentials.expires_at:%Y-%m-%d}; "
                "renew it with `choiceledger consortium issue`"
            )
        return credentials

    def sign(self, message: bytes) -> bytes:
        """Sign deterministically (RFC 6979), so that a retry repeats the same bytes."""
        algorithm = ec.ECDSA(hashes.SHA256(), deterministic_signing=True)
        return self._private_key.sign(message, algorithm)

    def create_server_context(self, require_client_certificate: bool = True) -> ssl.SSLContext:
        """A certificate that a client presents is verified even when none is required."""
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_REQUIRED if require_client_certificate else ssl.CERT_OPTIONAL
        context.num_tickets = 0  # Every connection proves its key afresh.
        return context

    def create_client_context(self, check_hostname: bool = True) -> ssl.SSLContext:
        """A caller that disables check_hostname must check the server's role itself."""
        context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = check_hostname
        # Otherwise a relay whose name is an operator's host name could impersonate the operator.
        context.hostname_checks_common_name = False
        return context

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        context.load_verify_locations(cadata=self.authority_der)
        context.load_cert_chain(self._identity_path)
        return context


def write_credentials(
    directory: Path, key: CertifiedKey, authority_pem: bytes, profile: ConsortiumProfile
) -> None:
    destination = directory / CREDENTIALS_DIRECTORY_NAME
    create_directory(directory)
    create_directory(destination)
    write_file_atomically(destination / AUTHORITY_FILE_NAME, authority_pem, 0o644)
    write_file_atomically(destination / PROFILE_FILE_NAME, profile.encode_json(), 0o644)
    write_file_atomically(destination / IDENTITY_FILE_NAME, key.encode_pem())


def read_key(path: Path) -> CertifiedKey:
    return _decode_file(path, CertifiedKey.decode_pem)


def read_authority(path: Path) -> bytes:
    """Return the consortium's certificate in DER."""
    return _decode_file(path, lambda pem: ssl.PEM_cert_to_DER_cert(pem.decode()))


def read_profile(path: Path) -> ConsortiumProfile:
    return _decode_file(path, msgspec.json.Decoder(ConsortiumProfile).decode)


def _decode_file(path: Path, decode: Callable[[bytes], _Decoded]) -> _Decoded:
    try:
        return decode(path.read_bytes())
    except FileNotFoundError:
        raise CredentialError(
            f"{path} does not exist; `choiceledger consortium issue` creates credentials"
        ) from None
    except (ValueError, TypeError, msgspec.DecodeError) as error:
        raise CredentialError(f"{path} is malformed: {error}") from error
