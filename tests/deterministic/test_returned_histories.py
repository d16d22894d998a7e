"""A forced recovery of backups keeps the revocations and charges that a node holds."""

import pytest

from choiceledger.ledger import entries
from choiceledger.operator.queries import history_server
from choiceledger.protocol.presence import View
from choiceledger.protocol.sync import HistoryPage, HistoryRequest
from tests.deterministic import fixtures
from tests.deterministic.actions import (
    RESIDENT_ID,
    RESIDENTS,
    count_moved_residents,
    get_row,
    revoke_earlier_name,
    start_system,
    submit_job,
    wait_until_finished,
)
from tests.deterministic.network import NetworkConditions
from tests.deterministic.restore_run import create_backup
from tests.deterministic.system import System
from tests.deterministic.system_run import (
    SystemFaultInjector,
    Workload,
    are_all_nodes_ready,
    check_progress,
)


@pytest.fixture
def system():
    return start_system()


def restore_operators(system, backup, recovery_number=1, ready_count=None):
    """Restore the smallest majority of the operators that backup names."""
    names = [entry.membership for entry in backup.entries if entry.membership][-1].names
    system.crash(system.operators.values())
    system.forget_commits()
    for operator in (
        survivors := [system.operators[each] for each in names[: len(names) // 2 + 1]]
    ):
        operator.restore_disk(backup)
        operator.start()
        operator.replica.force_recovery([each.name for each in survivors], recovery_number)
    system.wait_for_nodes(ready_count or sum(node.is_running for node in system.nodes))


def run_job(system):
    """Return what it charged each resident."""
    spent = system.promises.reference.consent["spent"].copy()
    wait_until_finished(system, submit_job(system))
    system.run_for(1000)
    return system.promises.reference.consent["spent"] - spent


def read_consent(system):
    consent = system.promises.reference.consent
    return {
        resident_id: (consent.get_rule(row), consent["is_revoked"][row], consent["spent"][row])
        for row, resident_id in enumerate(consent.resident_ids)
    }


def list_returns(system):
    messages = (each.message for each in system.list_entries(entries.NodeSigned))
    statements = map(entries.decode_node_statement, messages)
    return [each for each in statements if isinstance(each, entries.HistoriesReturned)]


@pytest.mark.parametrize("is_marked", [True, False])
@pytest.mark.parametrize("restarts_nodes", [True, False])
def test_revocation_and_charges_outlast_a_forced_recovery_of_an_earlier_backup(
    system, is_marked, restarts_nodes
):
    charges = run_job(system)
    backup = create_backup(system.find_leader()) if is_marked else system.find_leader().disk.image
    charges += run_job(system)
    system.commit_command(system.create_revocation(RESIDENT_ID))
    system.run_for(600)
    if restarts_nodes:
        system.crash(system.nodes)
        system.start(system.nodes)
    restore_operators(system, backup)
    assert system.promises.reference.consent["spent"].tolist() == charges.tolist()
    later_charges = run_job(system)
    assert later_charges.any() and later_charges[get_row(system, RESIDENT_ID)] == 0


def test_revocation_that_no_disk_holds_is_lost_and_can_be_repeated(system):
    """The nodes are down, as they may be for a revocation, so only the operators learn of it."""
    backup = create_backup(system.find_leader())
    system.crash(system.nodes)
    system.commit_command(revocation := system.create_revocation(RESIDENT_ID))
    system.start(system.nodes)
    restore_operators(system, backup)
    assert not system.promises.reference.consent["is_revoked"].any()
    system.commit_command(revocation)
    assert run_job(system)[get_row(system, RESIDENT_ID)] == 0


def test_node_that_was_down_at_a_revocation_fetches_it_when_it_starts(system):
    backup = create_backup(system.find_leader())
    system.nodes[0].crash()
    system.commit_command(system.create_revocation(RESIDENT_ID))
    system.nodes[0].start()
    system.run_for(2000)
    restore_operators(system, backup)
    assert system.promises.reference.consent["is_revoked"][get_row(system, RESIDENT_ID)]


def test_late_node_returns_before_it_answers_a_running_job(system):
    backup, node = create_backup(system.find_leader()), system.nodes[0]
    row, other_row = get_row(system, RESIDENT_ID), get_row(system, fixtures.SIGNER_IDS[1])
    charges = run_job(system)
    system.commit_command(system.create_revocation(RESIDENT_ID))
    system.run_for(600)
    node.crash()
    restore_operators(system, backup)
    job = submit_job(system, step_count=60)
    system.wait_until(lambda: job.steps, "step")
    node.start()
    system.wait_until(lambda: job.accounts.find_outcome(other_row)[0], "charge on the late node")
    assert not job.accounts.find_outcome(row)[0]
    spent = system.promises.reference.consent["spent"]
    assert spent[other_row] == charges[other_row] + job.accounts.find_outcome(other_row)[0]


def test_second_forced_recovery_of_the_same_backup_keeps_both_lost_logs(system):
    backup, charges = create_backup(system.find_leader()), 0
    for recovery_number, resident_id in enumerate(fixtures.SIGNER_IDS[:2], 1):
        charges += run_job(system)
        system.commit_command(system.create_revocation(resident_id))
        system.run_for(600)
        restore_operators(system, backup, recovery_number)
    consent = system.promises.reference.consent
    assert (consent["spent"].tolist(), consent["is_revoked"].sum()) == (charges.tolist(), 2)


def test_rebuilt_node_gets_the_charges_of_every_log(system):
    backup = create_backup(system.find_leader())
    charges = run_job(system)
    restore_operators(system, backup)
    charges += run_job(system)
    system.crash(system.nodes)
    for node in system.nodes:
        node.checkpoint, node.history_file = None, b""
    system.start(system.nodes)
    system.run_for(3000)
    restore_operators(system, backup, 2)
    assert system.promises.reference.consent["spent"].tolist() == charges.tolist()


@pytest.mark.parametrize("is_move_lost", [False, True])
def test_new_node_of_moved_residents_returns_their_histories(system, is_move_lost):
    """The earlier node never starts again, so only the new one holds anything."""
    backup, resident_id = create_backup(system.find_leader()), RESIDENTS[0].resident_id
    charges = run_job(system)
    revoke_earlier_name(system)
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS))
    assert count_moved_residents(system) == len(RESIDENTS)
    if not is_move_lost:
        backup = create_backup(system.find_leader())
    charges += run_job(system)
    system.commit_command(system.create_revocation(resident_id))
    system.run_for(600)
    restore_operators(system, backup, ready_count=4)
    system.run_for(3000)
    consent = system.promises.reference.consent
    assert consent["spent"].tolist() == charges.tolist()
    assert consent["is_revoked"][get_row(system, resident_id)]


def test_forced_recovery_of_intact_disks_appends_no_history(system):
    run_job(system)
    system.commit_command(system.create_revocation(RESIDENT_ID))
    system.run_for(600)
    system.crash(system.members)
    for operator in system.members[:2]:
        operator.start()
        operator.force_recovery([each.name for each in system.members[:2]])
    system.wait_for_nodes(len(system.nodes))
    assert not list_returns(system)


def test_histories_arrive_in_pages_although_some_are_lost(system, monkeypatch):
    monkeypatch.setattr(history_server, "_MAX_PAGE_ROW_COUNT", 50)
    monkeypatch.setattr(history_server, "_TICK_WORK", 1)
    backup, generator = create_backup(system.find_leader()), system.scheduler.create_random()
    system.filter_message = lambda _, __, message: (
        not isinstance(message, HistoryPage | HistoryRequest) or generator.random() < 0.9
    )
    charges = run_job(system)
    for resident_id in fixtures.SIGNER_IDS:
        system.commit_command(system.create_revocation(resident_id))
    system.run_for(90_000)
    restore_operators(system, backup)
    consent = system.promises.reference.consent
    assert consent["spent"].tolist() == charges.tolist()
    assert consent["is_revoked"].sum() == len(fixtures.SIGNER_IDS)


@pytest.mark.parametrize("seed", range(6))
def test_restores_under_faults_keep_every_revocation_and_charge(seed):
    """The backup is taken amid faults, and the nodes restart and lose frames while they return."""
    system = System(3, seed)
    generator = system.scheduler.random
    system.start()
    system.wait_for_nodes(len(system.nodes))
    backups, workload = [], Workload(system, revokes_nodes=False)
    workload.send_requests()

    def take_backup():
        operator = max(system.members, key=lambda each: len(each.disk.image.entries))
        backups.append(create_backup(operator))

    system.scheduler.schedule(generator.uniform(0, 5000), take_backup)
    SystemFaultInjector(system).run_for(6000)
    workload.stop_requests()
    check_progress(system)
    system.run_for(30_000)
    expected = read_consent(system)

    system.network.conditions = NetworkConditions(1, 0.05, 0.05, 0.05, 1000)
    for _ in range(6):
        node, delay_ms = generator.choice(system.nodes), generator.uniform(0, 3000)
        system.scheduler.schedule(delay_ms, node.crash)
        system.scheduler.schedule(delay_ms + generator.uniform(0, 2000), node.start)
    restore_operators(system, backups[0], 1000)
    system.run_for(5000)
    system.wait_until(lambda: are_all_nodes_ready(system), "ready nodes", 60_000, 100)
    assert read_consent(system) == expected


def test_long_job_costs_one_page_for_each_node_in_five_seconds(system):
    pages = []

    def record_page(sender_name, _recipient_name, message):
        if isinstance(message, HistoryPage) and sender_name in system.operators:
            pages.append(message.node_name)
        return True

    system.filter_message = record_page
    system.run_for(20_000)
    assert not pages
    job = submit_job(system, step_count=300)
    system.run_for(18_000)
    assert len(job.steps) > 50 and 3 <= pages.count("node-0") <= 4


def test_node_sends_no_request_through_a_relay_that_cannot_decode_it(system):
    node, sent = system.nodes[0], []
    system.filter_message = lambda _, __, message: not sent.append(type(message))
    node.core.receive(View(1, b"view", (), 5), node.now_ms)
    node.core.tick(node.now_ms + 60_000)
    assert sent and HistoryRequest not in sent
