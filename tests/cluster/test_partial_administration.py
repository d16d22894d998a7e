"""Commands that address several operators, and fail or are misdirected at one of them."""

import pytest

from choiceledger.client import administration
from choiceledger.client.administration import Administrator
from choiceledger.client.config import load_config
from choiceledger.client.errors import ApiError, UnavailableError
from choiceledger.client.status import fetch_status
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")


def test_refused_forced_recovery_does_not_take_effect_later(start_cluster, monkeypatch):
    cluster = start_cluster()
    cluster.kill_processes(*OPERATOR_NAMES)
    cluster.start_processes(*OPERATOR_NAMES[:2])
    monkeypatch.setattr(administration, "_RETRY_SECONDS", 8)
    with Administrator(load_config(cluster.config_path)) as administrator:
        with pytest.raises(UnavailableError) as error:
            administrator.force_recovery(OPERATOR_NAMES)
        assert error.value.code == "refused"
    for name in OPERATOR_NAMES[:2]:
        assert "vouched for the disks" not in cluster.read_log(name)


def test_failure_after_a_removal_is_not_reported_as_refused(start_cluster, monkeypatch):
    def refuse_request(*_):
        raise UnavailableError("refused", "no majority")

    cluster = start_cluster()
    monkeypatch.setattr(Administrator, "revoke_credential", refuse_request)
    with Administrator(load_config(cluster.config_path)) as administrator:
        with pytest.raises(ApiError, match=r"is removed.*consortium revoke operator-2") as error:
            administrator.remove_operator("operator-2")
        assert error.value.code == "unconfirmed"
        assert len(administrator.get_membership().operators) == 2


def test_status_does_not_take_one_operator_for_another(start_cluster):
    cluster = start_cluster()
    directory = load_config(cluster.config_path).get_directory(Role.ADMINISTRATOR)
    credentials = Credentials.load(directory, Role.ADMINISTRATOR)
    addresses = {member.name: member.http_address for member in credentials.operators}
    addresses["operator-2"] = addresses["operator-1"]
    cluster.kill_processes("operator-2")
    context = credentials.create_client_context()
    status = fetch_status(addresses, credentials.genesis_hash.hex(), context)
    assert [probe.name for probe in status.operators if not probe.report] == ["operator-2"]
    assert "operator-0" not in status.health.stoppable_operators
