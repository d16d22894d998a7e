"""The consortium's certificate authority."""

import datetime
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from choiceledger.transport.addresses import parse_host
from choiceledger.transport.identity import CredentialError, Identity, Role, create_subject

# The genesis entry fixes the authority's certificate, so it must outlive the ledger.
AUTHORITY_LIFETIME_DAYS = 30 * 365

# A machine whose clock is behind still accepts a new certificate.
_BACKDATING = datetime.timedelta(days=1)


@dataclass(frozen=True)
class CertifiedKey:
    """A private key and its certificate. One PEM file holds both, so renewal is atomic."""

    private_key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def decode_pem(cls, pem: bytes) -> Self:
        """Raises ValueError unless pem holds an ECDSA key and that key's certificate."""
        certificate = x509.load_pem_x509_certificate(pem)
        private_key = serialization.load_pem_private_key(pem, password=None)
        if (
            not isinstance(private_key, ec.EllipticCurvePrivateKey)
            or private_key.public_key() != certificate.public_key()
        ):
            raise ValueError("the private key does not match the certificate")
        return cls(private_key, certificate)

    def encode_pem(self) -> bytes:
        return self.certificate_pem + self.private_key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )

    @property
    def certificate_pem(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    @property
    def certificate_der(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.DER)


def read_issue_time_ms(certificate_der: bytes) -> int:
    certificate = x509.load_der_x509_certificate(certificate_der)
    return int(1000 * (certificate.not_valid_before_utc + _BACKDATING).timestamp())


def create_authority() -> CertifiedKey:
    private_key = ec.generate_private_key(ec.SECP256R1())
    # A browser that trusts two consortia tells their authorities apart by name.
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(private_key.public_key())
    name = f"choiceledger consortium {key_identifier.digest[:4].hex()}"
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    builder = _start_certificate(subject, private_key, AUTHORITY_LIFETIME_DAYS, is_authority=True)
    return CertifiedKey(
        private_key, builder.issuer_name(subject).sign(private_key, hashes.SHA256())
    )


def issue_certificate(
    authority: CertifiedKey, identity: Identity, hosts: Sequence[str], lifetime_days: int
) -> CertifiedKey:
    """Create a key and certify it.

    Only operators have hosts, so an HTTP client that verifies a host name has reached one.
    """
    if bool(hosts) != (identity.role == Role.OPERATOR):
        raise CredentialError(
            f"an operator needs at least one host and other roles take none, but {identity} "
            f"has hosts={list(hosts)}"
        )
    if not 1 <= lifetime_days <= AUTHORITY_LIFETIME_DAYS:
        raise CredentialError(f"{lifetime_days=} is outside [1, {AUTHORITY_LIFETIME_DAYS}]")
    private_key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if identity.role in (Role.OPERATOR, Role.RELAY):
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    builder = (
        _start_certificate(create_subject(identity), private_key, lifetime_days, is_authority=False)
        .issuer_name(authority.certificate.subject)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key()),
            critical=False,
        )
    )
    if hosts:
        names = [
            x509.DNSName(host) if isinstance(host, str) else x509.IPAddress(host)
            for host in map(parse_host, dict.fromkeys(hosts))
        ]
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return CertifiedKey(private_key, builder.sign(authority.private_key, hashes.SHA256()))


def _start_certificate(
    subject: x509.Name,
    private_key: ec.EllipticCurvePrivateKey,
    lifetime_days: int,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    public_key = private_key.public_key()
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _BACKDATING)
        .not_valid_after(now + datetime.timedelta(days=lifetime_days))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
