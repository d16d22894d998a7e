"""The two steps of `operator replace`."""

from unittest import mock

from choiceledger.api.administration import MembershipDocument
from choiceledger.client.administration import Administrator
from choiceledger.client.connection import Connection
from tests.client.documents import FIRST, SECOND, THIRD


def test_only_the_removal_is_checked_against_leases():
    """Another leader judges the addition if the first has removed itself."""
    with mock.patch.object(Connection, "from_config") as create_connection:
        request_document = create_connection.return_value.request_document
        request_document.return_value = MembershipDocument(1, 0, (FIRST, SECOND), ())
        Administrator(mock.Mock()).replace_operator(FIRST.name, THIRD)
    calls = request_document.call_args_list
    assert [call.kwargs["query"] for call in calls if "query" in call.kwargs] == [
        {"vouch": 0, "successor": THIRD.name},
        {"vouch": 1, "successor": ""},
    ]
