"""Who a certificate names, and whether a signature is theirs. No I/O and no clock.

The subject holds the name (CN), the role (OU) and, optionally, the institution (O). Keys are
ECDSA P-256, because browsers reject Ed25519 certificates.
"""

import enum
import functools
import re
from dataclasses import dataclass

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from choiceledger.errors import ChoiceLedgerError

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_MAX_INSTITUTION_BYTES = 64  # The X.509 limit on an organization name.
_PARSE_ERRORS = (ValueError, TypeError, KeyError, UnsupportedAlgorithm, x509.InvalidVersion)


class CredentialError(ChoiceLedgerError):
    """A certificate, key or signature is missing, malformed or not trusted."""


class Role(enum.StrEnum):
    OPERATOR = "operator"
    RELAY = "relay"
    NODE = "node"
    RESEARCHER = "researcher"
    AUDITOR = "auditor"
    ADMINISTRATOR = "administrator"


@dataclass(frozen=True, slots=True)
class Identity:
    """The holder of a certificate. The name is safe as a file name and in a message."""

    role: Role
    name: str
    institution: str = ""

    def __post_init__(self) -> None:
        validate_name(self.name)
        institution = self.institution
        if not institution.isprintable() or len(institution.encode()) > _MAX_INSTITUTION_BYTES:
            raise CredentialError(
                f"{institution=} must be printable and at most {_MAX_INSTITUTION_BYTES} bytes"
            )

    def __str__(self) -> str:
        return f"{self.role} {self.name}"


def validate_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise CredentialError(
            f"{name=} must be 1 to 64 ASCII letters, digits, '.', '_' or '-', "
            "starting with a letter or digit"
        )


def create_subject(identity: Identity) -> x509.Name:
    values = {
        NameOID.ORGANIZATION_NAME: identity.institution,
        NameOID.ORGANIZATIONAL_UNIT_NAME: str(identity.role),
        NameOID.COMMON_NAME: identity.name,
    }
    return x509.Name(x509.NameAttribute(oid, value) for oid, value in values.items() if value)


@functools.lru_cache(maxsize=4096)
def read_identity(certificate_der: bytes) -> Identity:
    """Return the identity that a certificate claims, without verifying the certificate."""
    try:
        subject = x509.load_der_x509_certificate(certificate_der).subject
        values = {attribute.oid: str(attribute.value) for attribute in subject}
        return Identity(
            Role(values[NameOID.ORGANIZATIONAL_UNIT_NAME]),
            values[NameOID.COMMON_NAME],
            values.get(NameOID.ORGANIZATION_NAME, ""),
        )
    except _PARSE_ERRORS as error:
        raise CredentialError("the certificate is malformed or names no role") from error


@functools.lru_cache(maxsize=4096)
def read_expiry_time(certificate_der: bytes) -> float:
    """Return the end of the certificate's validity period, in seconds since the Unix epoch."""
    return x509.load_der_x509_certificate(certificate_der).not_valid_after_utc.timestamp()


@functools.lru_cache(maxsize=4096)
def verify_certificate(certificate_der: bytes, authority_der: bytes) -> Identity:
    """Check that the authority signed a certificate, and return its identity.

    The validity period is not checked, so that a ledger replays identically at any later time.
    """
    identity = read_identity(certificate_der)
    try:
        x509.load_der_x509_certificate(certificate_der).verify_directly_issued_by(
            x509.load_der_x509_certificate(authority_der)
        )
    except (InvalidSignature, *_PARSE_ERRORS) as error:
        raise CredentialError(
            f"the certificate of {identity} was not issued by this consortium"
        ) from error
    return identity


def verify_signature(certificate_der: bytes, message: bytes, signature: bytes) -> None:
    """Check a DER-encoded ECDSA signature over the SHA-256 digest of message."""
    identity = read_identity(certificate_der)
    try:
        public_key = x509.load_der_x509_certificate(certificate_der).public_key()
        if not isinstance(public_key, ec.EllipticCurvePublicKey):
            raise CredentialError(f"the certificate of {identity} holds no ECDSA key")
        public_key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, *_PARSE_ERRORS) as error:
        raise CredentialError(f"the signature of {identity} is invalid") from error
