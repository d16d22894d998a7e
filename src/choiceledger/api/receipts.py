"""Receipts: statements to a resident, signed by an operator and verifiable offline."""

from collections.abc import Callable
from typing import Literal

import msgspec
from cryptography import x509

from choiceledger.api.residents import Confirmation, ResidentRecord
from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.identity import (
    CredentialError,
    Identity,
    Role,
    verify_certificate,
    verify_signature,
)

# The operator's key also signs TLS handshakes; the prefix keeps the two uses apart.
_SIGNATURE_PREFIX = b"choiceledger receipt 1\n"
# The authority's clock dates a certificate, and the operators' a statement.
_CLOCK_MARGIN_MS = 24 * 3_600_000
_decode_statement = msgspec.json.Decoder(Confirmation | ResidentRecord).decode


class ReceiptError(ChoiceLedgerError):
    """A receipt is malformed, altered, or not from an operator of the consortium."""


class Receipt(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """statement is JSON text, so that reformatting the receipt leaves the signed bytes intact."""

    format_version: Literal[1]
    statement: str
    operator_certificate: bytes
    signature: bytes

    def decode_statement(self) -> Confirmation | ResidentRecord:
        """Return the statement without verifying it."""
        statement: Confirmation | ResidentRecord = _decode_statement(self.statement)
        return statement

    def encode_json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self)) + b"\n"


def create_receipt(
    statement: Confirmation | ResidentRecord, certificate_der: bytes, sign: Callable[[bytes], bytes]
) -> Receipt:
    encoded = msgspec.json.encode(statement)
    return Receipt(1, encoded.decode(), certificate_der, sign(_SIGNATURE_PREFIX + encoded))


def verify_receipt(
    receipt_json: bytes, authority_der: bytes
) -> tuple[Identity, Confirmation | ResidentRecord]:
    """Return the operator that signed a receipt, and its statement.

    A receipt outlives the certificate, which must have been valid at the time of the statement.
    """
    try:
        receipt = msgspec.json.decode(receipt_json.decode("utf-8-sig"), type=Receipt)
        signer = verify_certificate(receipt.operator_certificate, authority_der)
        if signer.role is not Role.OPERATOR:
            raise ReceiptError(f"the receipt is signed by {signer}, not by an operator")
        verify_signature(
            receipt.operator_certificate,
            _SIGNATURE_PREFIX + receipt.statement.encode(),
            receipt.signature,
        )
        statement = receipt.decode_statement()
        certificate = x509.load_der_x509_certificate(receipt.operator_certificate)
        start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
        if not (
            1000 * start.timestamp() - _CLOCK_MARGIN_MS
            <= statement.time_ms
            <= 1000 * end.timestamp() + _CLOCK_MARGIN_MS
        ):
            raise ReceiptError(
                f"the receipt is not authentic: the certificate of {signer} was valid from "
                f"{start:%Y-%m-%d} to {end:%Y-%m-%d}, but not at the time of the statement"
            )
        return signer, statement
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ReceiptError(f"the receipt is malformed: {error}") from error
    except CredentialError as error:
        raise ReceiptError(f"the receipt is not authentic: {error}") from error
