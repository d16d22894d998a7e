"""Starts a new consortium's ledger, however long after `consortium create`."""

from choiceledger.api import administration as api
from choiceledger.client.config import ClientConfig
from choiceledger.client.connection import Connection
from choiceledger.transport.identity import Role

_RETRY_SECONDS = 30


def found_consortium(config: ClientConfig) -> api.MembershipDocument:
    """Let the operators start from their first directories, and wait until they have a leader.

    It changes nothing in a running consortium. Each request carries the highest entry that config
    has seen, and this call stores one beyond the genesis. So the operators refuse a repetition on
    copies of their first directories.
    """
    with Connection.from_config(config, Role.ADMINISTRATOR) as connection:
        for name in connection.view.get_addresses():
            with Connection.from_config(config, Role.ADMINISTRATOR, name) as operator:
                operator.request_bytes("POST", api.FOUNDING_PATH, retry_seconds=_RETRY_SECONDS)
        return connection.request_document(
            "GET", api.MEMBERSHIP_PATH, api.MembershipDocument, retry_seconds=_RETRY_SECONDS
        )
