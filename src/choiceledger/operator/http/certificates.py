"""Which TLS context serves which host name on the HTTPS port."""

import ssl
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509

from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import CredentialError


class ContextTable:
    """The consortium's context asks for a client certificate, and the public ones never do."""

    def __init__(
        self, credentials: Credentials, public_certificates: Sequence[tuple[Path, Path]]
    ) -> None:
        """public_certificates holds (chain, private key) pairs of PEM files."""
        self.consortium_context = credentials.create_server_context(
            require_client_certificate=False
        )
        own_names = _read_host_names(x509.load_der_x509_certificate(credentials.certificate_der))
        self._contexts = dict.fromkeys(own_names, self.consortium_context)
        self._default_context = self.consortium_context
        for chain_path, key_path in reversed(public_certificates):  # The first takes precedence.
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            try:
                context.load_cert_chain(chain_path, key_path)
                names = _read_host_names(x509.load_pem_x509_certificate(chain_path.read_bytes()))
            except (OSError, ValueError) as error:
                message = f"cannot load {chain_path} with key {key_path}: {error}"
                raise CredentialError(message) from error
            if names <= own_names:
                raise CredentialError(
                    f"{chain_path} must cover a host name that the operator's own certificate "
                    "does not, because the host name selects the certificate"
                )
            self._contexts |= dict.fromkeys(names - own_names, context)
            self._default_context = context

    def select_context(self, server_name: str | None) -> ssl.SSLContext:
        """A client that connects to an IP address sends no server_name."""
        if server_name is None:
            return self.consortium_context
        name = server_name.lower()
        wildcard_context = self._contexts.get(f"*.{name.partition('.')[2]}", self._default_context)
        return self._contexts.get(name, wildcard_context)


def _read_host_names(certificate: x509.Certificate) -> set[str]:
    return {
        name.lower()
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    }
