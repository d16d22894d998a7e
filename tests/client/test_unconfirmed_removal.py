"""A removal that takes effect unconfirmed leaves a credential that can still copy the log."""

from unittest import mock

import pytest

from choiceledger.api.administration import MembershipDocument
from choiceledger.client.administration import Administrator
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.consortium import ConsortiumError
from choiceledger.ledger.outcomes import ErrorCode
from tests.client.documents import FIRST, SECOND, THIRD


@pytest.mark.parametrize("is_replacement", [False, True])
def test_unconfirmed_removal_and_its_repetition_name_the_remaining_step(is_replacement):
    with (
        mock.patch.object(Connection, "from_config") as create_connection,
        mock.patch.object(Administrator, "_validate_addition"),
    ):
        create_connection.return_value.request_document.side_effect = [
            MembershipDocument(1, 0, (FIRST, SECOND), ()),
            UnavailableError(ErrorCode.UNCONFIRMED, "unconfirmed"),
            MembershipDocument(2, 0, (SECOND,), (), (FIRST.name,)),
        ]
        administrator = Administrator(mock.Mock())
        for error_type in (UnavailableError, ConsortiumError):
            with pytest.raises(error_type, match=f"`consortium revoke {FIRST.name}`"):
                if is_replacement:
                    administrator.replace_operator(FIRST.name, THIRD)
                else:
                    administrator.remove_operator(FIRST.name)


def test_repeated_change_of_address_advises_no_revocation():
    with mock.patch.object(Connection, "from_config") as create_connection:
        request_document = create_connection.return_value.request_document
        request_document.return_value = MembershipDocument(2, 0, (SECOND,), (), (FIRST.name,))
        with pytest.raises(ConsortiumError, match=f"`operator add {FIRST.name} ") as error:
            Administrator(mock.Mock()).replace_operator(FIRST.name, FIRST)
    assert "revoke" not in str(error.value)


def test_removal_of_a_name_that_was_never_an_operator_advises_no_revocation():
    with mock.patch.object(Connection, "from_config") as create_connection:
        request_document = create_connection.return_value.request_document
        request_document.return_value = MembershipDocument(2, 0, (SECOND,), (), (FIRST.name,))
        for name, is_advised in (("admin", False), (FIRST.name, True)):
            with pytest.raises(ConsortiumError, match="unknown operator") as error:
                Administrator(mock.Mock()).remove_operator(name)
            assert ("consortium revoke" in str(error.value)) == is_advised
