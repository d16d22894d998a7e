"""Credentials that belong to no ledger, for tests of the transport alone."""

from choiceledger.consensus.entries import Member
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.credentials import ConsortiumProfile, Credentials, write_credentials
from choiceledger.transport.identity import Identity, Role

PROFILE = ConsortiumProfile(1, "ab" * 32, (Member("north", "127.0.0.1:1", "127.0.0.1:2"),), ())


class CredentialFactory:
    def __init__(self, directory):
        self.directory = directory
        self.authority = create_authority()

    def issue_credentials(self, role, name, institution=""):
        hosts = ["127.0.0.1"] if role == Role.OPERATOR else []
        key = issue_certificate(self.authority, Identity(role, name, institution), hosts, 1)
        write_credentials(self.directory / name, key, self.authority.certificate_pem, PROFILE)
        return Credentials.load(self.directory / name)
