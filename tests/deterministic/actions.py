"""Steps that the scripted scenarios share."""

from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.operator.messages import ShareReply
from tests.deterministic import fixtures
from tests.deterministic.restore_run import create_backup
from tests.deterministic.system import System

RESIDENT_ID = fixtures.SIGNER_IDS[0]


def start_system(operator_count: int = 3) -> System:
    system = System(operator_count)
    system.start()
    system.wait_for_nodes(len(system.nodes))
    system.run_for(1000)
    return system


def submit_job(system: System, step_count: int = 5, timeout_ms: int = 3000) -> Job:
    submission = system.create_job(step_count, timeout_ms)
    system.commit_command(submission)
    return system.get_job(submission.job_id)


def wait_until_finished(system: System, job: Job) -> None:
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 60_000)


def wait_for_seal_without_shares(system: System, job: Job):
    system.filter_message = lambda _sender, _recipient, message: not isinstance(message, ShareReply)
    system.wait_until(lambda: job.query and job.query.seal, "seal")
    return job.query


def get_row(system: System, resident_id: str) -> int:
    return list(system.promises.reference.consent.resident_ids).index(resident_id)


RESIDENTS = fixtures.get_residents(4)


def get_node_index(system, position):
    return system.promises.reference.registry.nodes_by_name[system.nodes[position].name].index


def revoke_earlier_name(system):
    """Its residents are assigned to the new name."""
    system.nodes[4].crash()
    system.commit_command(entries.CredentialRevoked(system.nodes[4].name, "administrator"))
    declare_move(system)


def declare_move(system):
    rows = BitMap(system.promises.reference.consent.get_roster(get_node_index(system, 4)).values())
    names = (system.nodes[index].name for index in (4, 5))
    system.commit_command(entries.MoveDeclared(*names, rows.serialize(), "administrator"))


def count_moved_residents(system):
    system.run_for(12_000)
    assert len(system.promises.reference.consent) == sum(fixtures.NODE_SIZES)
    readiness = system.nodes[5].core.sync.readiness
    return readiness and int((readiness.rows >= 0).sum())


def force_recovery(system, operators):
    system.filter_message = lambda *_: True
    for operator in operators:
        operator.start()
        operator.force_recovery([each.name for each in operators])


def submit_table(system):
    """Return a job of one query, which is no search query."""
    return submit_job(system, step_count=1)


def restore_majority(system, keeps_keys):
    """Restore two of three operators from the leader's backup, and force their recovery."""
    backup, survivors = create_backup(system.find_leader()), system.members[:2]
    system.crash(system.members)
    for operator in survivors:
        key = operator.key
        operator.restore_disk(backup)
        operator.key = key if keeps_keys else None
    force_recovery(system, survivors)
