"""Credentials that belong to no ledger, for tests of the transport alone."""

import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from choiceledger.consensus.entries import Member
from choiceledger.transport.authority import CertifiedKey, create_authority, issue_certificate
from choiceledger.transport.credentials import ConsortiumProfile, Credentials, write_credentials
from choiceledger.transport.identity import Identity, Role

PROFILE = ConsortiumProfile(1, "ab" * 32, (Member("north", "127.0.0.1:1", "127.0.0.1:2"),), ())


def issue_expiring_credentials(authority, identity, directory, remaining_seconds):
    """Bypass Credentials.load, like a process that started before its certificate expired."""
    key = issue_certificate(authority, identity, [], 1)
    template = key.certificate
    certificate = x509.CertificateBuilder(
        template.issuer,
        template.subject,
        template.public_key(),
        template.serial_number,
        template.not_valid_before_utc,
        datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=remaining_seconds),
        list(template.extensions),
    ).sign(authority.private_key, hashes.SHA256())
    key = CertifiedKey(key.private_key, certificate)
    write_credentials(directory, key, authority.certificate_pem, PROFILE)
    return Credentials(directory, key, authority.certificate_der, PROFILE)


class CredentialFactory:
    def __init__(self, directory):
        self.directory = directory
        self.authority = create_authority()

    def issue_credentials(self, role, name, institution=""):
        hosts = ["127.0.0.1"] if role == Role.OPERATOR else []
        key = issue_certificate(self.authority, Identity(role, name, institution), hosts, 1)
        write_credentials(self.directory / name, key, self.authority.certificate_pem, PROFILE)
        return Credentials.load(self.directory / name)
