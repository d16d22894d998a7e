"""The administrator's directory, from which a consortium is founded and credentials are issued.

    authority-key.pem   the certificate authority's private key and certificate
    consortium.json     the genesis hash, and the addresses that new credentials receive
    holders/NAME        the role under which each name has been issued
    certificates/NAME   the latest certificate of each name, in DER
    operators/NAME/     each founding operator's directory, to be moved to its machine

No running process reads this directory, so it can be kept offline.
"""

import secrets
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
import tomli_w
from cryptography import x509

from choiceledger.consensus.entries import Member, create_genesis_entry
from choiceledger.consensus.sqlite_storage import create_ledger
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.entries import FORMAT_VERSION, Genesis, encode_entry
from choiceledger.privacy.accounting import DEFAULT_DELTA, validate_delta
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.authority import CertifiedKey, create_authority, issue_certificate
from choiceledger.transport.credentials import (
    CREDENTIALS_DIRECTORY_NAME,
    IDENTITY_FILE_NAME,
    PROFILE_FILE_NAME,
    ConsortiumProfile,
    read_key,
    read_profile,
    write_credentials,
)
from choiceledger.transport.files import create_directory, sync_directory, write_file_atomically
from choiceledger.transport.identity import (
    Identity,
    Role,
    read_identity,
    validate_name,
    verify_certificate,
)

DEFAULT_LIFETIME_DAYS = 365
LEDGER_FILE_NAME = "ledger.sqlite"
CLIENT_ROLES = (Role.RESEARCHER, Role.AUDITOR, Role.ADMINISTRATOR)

_AUTHORITY_KEY_FILE_NAME = "authority-key.pem"


class ConsortiumError(ChoiceLedgerError):
    """An administrative request is invalid. Nothing was written."""


class Consortium:
    def __init__(self, directory: Path, authority: CertifiedKey, profile: ConsortiumProfile):
        self.directory = directory
        self.authority = authority
        self.profile = profile

    @classmethod
    def load(cls, directory: Path) -> Self:
        key_path = directory / _AUTHORITY_KEY_FILE_NAME
        if not key_path.exists():
            raise ConsortiumError(
                f"{directory} holds no consortium; `choiceledger consortium create` creates one"
            )
        return cls(directory, read_key(key_path), read_profile(directory / PROFILE_FILE_NAME))

    def get_operator_directory(self, name: str) -> Path:
        """Return the directory that create_consortium wrote for a founding operator."""
        return self.directory / "operators" / name

    def issue_credentials(
        self,
        role: Role,
        name: str,
        output_directory: Path,
        *,
        institution: str = "",
        hosts: Sequence[str] = (),
        lifetime_days: int = DEFAULT_LIFETIME_DAYS,
        is_renewal: bool = False,
    ) -> CertifiedKey:
        """Write OUTPUT_DIRECTORY/credentials/ with a new key, and client.toml for a client role.

        Credentials already there are renewed: they must have the same role and name, and they
        supply the institution and hosts unless those are given. An operator's certificate also
        covers the host of its HTTP address. Issuing a name again into any other directory needs
        is_renewal, because the ledger takes all holders of a name for one party. The name's latest
        certificate then supplies the institution and hosts.
        """
        validate_name(name)
        identity = Identity(Role(role), name, institution)
        previous_path = output_directory / CREDENTIALS_DIRECTORY_NAME / IDENTITY_FILE_NAME
        certificate_path = self.directory / "certificates" / name
        if previous_path.exists():
            previous_key = read_key(previous_path)
            identity = self._get_renewed_identity(identity, previous_key, output_directory)
            hosts = hosts or _read_hosts(previous_key.certificate)
            is_renewal = True
        elif certificate_path.exists():
            previous_der = certificate_path.read_bytes()
            institution = institution or read_identity(previous_der).institution
            identity = Identity(identity.role, name, institution)
            hosts = hosts or _read_hosts(x509.load_der_x509_certificate(previous_der))
        holder_path = self.directory / "holders" / name
        if holder_path.exists():
            _require_renewal(identity, holder_path.read_text(), is_renewal)
        if identity.role == Role.OPERATOR:
            members = [member for member in self.profile.operators if member.name == name]
            hosts = [*(parse_address(member.http_address)[0] for member in members), *hosts]
        key = issue_certificate(self.authority, identity, hosts, lifetime_days)
        write_credentials(output_directory, key, self.authority.certificate_pem, self.profile)
        holder_path.parent.mkdir(exist_ok=True)
        write_file_atomically(holder_path, identity.role.encode(), 0o644)
        certificate_path.parent.mkdir(exist_ok=True)
        write_file_atomically(certificate_path, key.certificate_der, 0o644)
        config_path = output_directory / "client.toml"
        if identity.role in CLIENT_ROLES and not config_path.exists():
            write_file_atomically(config_path, tomli_w.dumps({str(role): "."}).encode(), 0o644)
        return key

    def set_addresses(
        self,
        operators: Sequence[Member],
        relay_addresses: Sequence[str],
        public_addresses: Sequence[str],
        link_address: str | None = None,
    ) -> None:
        """Change the addresses that later credentials receive. The ledger is unaffected."""
        _validate_profile_addresses(operators, [*relay_addresses, *public_addresses], link_address)
        profile = msgspec.structs.replace(
            self.profile,
            operators=tuple(operators),
            relay_addresses=tuple(relay_addresses),
            public_addresses=tuple(public_addresses),
            link_address=link_address or self.profile.link_address,
        )
        write_file_atomically(self.directory / PROFILE_FILE_NAME, profile.encode_json(), 0o644)
        self.profile = profile

    def _get_renewed_identity(
        self, requested: Identity, previous_key: CertifiedKey, directory: Path
    ) -> Identity:
        previous = verify_certificate(previous_key.certificate_der, self.authority.certificate_der)
        if (previous.role, previous.name) != (requested.role, requested.name):
            raise ConsortiumError(
                f"{directory} holds the credentials of {previous}, not of {requested}"
            )
        return requested if requested.institution else previous


def create_consortium(
    directory: Path,
    operators: Sequence[Member],
    relay_addresses: Sequence[str],
    delta: float = DEFAULT_DELTA,
    public_addresses: Sequence[str] = (),
    link_address: str | None = None,
) -> Consortium:
    """Create the certificate authority, the genesis entry and the founding operators."""
    validate_delta(delta)
    _validate_profile_addresses(operators, [*relay_addresses, *public_addresses], link_address)
    authority = create_authority()
    genesis = Genesis(
        format_version=FORMAT_VERSION,
        authority_certificate=authority.certificate_der,
        delta=delta,
        nonce=secrets.token_bytes(32),
    )
    genesis_entry = create_genesis_entry(operators, encode_entry(genesis))
    profile = ConsortiumProfile(
        1,
        genesis_entry.hash.hex(),
        tuple(operators),
        tuple(relay_addresses),
        tuple(public_addresses),
        link_address,
    )
    consortium = Consortium(directory, authority, profile)
    key_path = directory / _AUTHORITY_KEY_FILE_NAME
    for path in (key_path, *(consortium.get_operator_directory(m.name) for m in operators)):
        if path.exists():
            raise ConsortiumError(f"{path} already exists; a consortium is created only once")

    create_directory(directory)
    for member in operators:
        operator_directory = consortium.get_operator_directory(member.name)
        consortium.issue_credentials(Role.OPERATOR, member.name, operator_directory)
        create_ledger(operator_directory / LEDGER_FILE_NAME, genesis_entry)
        sync_directory(operator_directory)
    consortium.set_addresses(operators, relay_addresses, public_addresses)
    write_file_atomically(key_path, authority.encode_pem())
    return consortium


def validate_addresses(operators: Sequence[Member], other_addresses: Sequence[str]) -> None:
    if not operators:
        raise ConsortiumError("a consortium needs at least one operator")
    addresses = list(other_addresses)
    for member in operators:
        validate_name(member.name)
        addresses += [member.peer_address, member.http_address]
    for address in addresses:
        parse_address(address)
    for kind, values in (("operator name", [m.name for m in operators]), ("address", addresses)):
        [(value, count)] = Counter(values).most_common(1)
        if count > 1:
            raise ConsortiumError(f"{kind} {value!r} is given {count} times")


def validate_added_operators(
    current: Sequence[Member], operators: Sequence[Member], issued: Sequence[Member]
) -> None:
    """Raise unless those of operators that are not current have their own names and addresses.

    issued holds the operators of the caller's credentials. Two of those may exchange addresses,
    one at a time, so the ledger lists one address for both in between.
    """
    issued_names = {member.name for member in issued}
    validate_addresses(operators[:1], ())
    for index, member in enumerate(operators):
        if member not in current:
            validate_addresses([member], ())
            moved_names = issued_names - {member.name} if member in issued else set()
            for other in (*operators[:index], *operators[index + 1 :]):
                if other.name not in moved_names:
                    validate_addresses([other, member], ())


def _validate_profile_addresses(
    operators: Sequence[Member], other_addresses: Sequence[str], link_address: str | None
) -> None:
    validate_addresses(operators, other_addresses)
    if link_address is not None:
        parse_address(link_address)


def _require_renewal(identity: Identity, issued_role: str, is_renewal: bool) -> None:
    if issued_role != identity.role:
        raise ConsortiumError(f"{identity.name!r} belongs to a holder with role {issued_role}")
    if not is_renewal:
        raise ConsortiumError(
            f"{identity.name!r} was issued before; choose another name, "
            "or pass --renew if this is the same holder"
        )


def _read_hosts(certificate: x509.Certificate) -> list[str]:
    return [
        str(name.value)
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]
