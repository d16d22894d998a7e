"""Each check must report a real history after one falsification."""

import ast
import copy
import dataclasses
import re
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack
from pyroaring import BitMap

from tests.history.checker import check_history
from tests.history.driver import run_faults
from tests.history.estimates import check_z_scores, compute_pooled_estimates
from tests.history.export import Entry, ExportError, read_export, read_rows, write_export
from tests.history.history import History, Request, Violations
from tests.history.replay import Replay
from tests.history.session import EMPTY_FILTER_JOB_NAME

CHECKER_MODULES = (
    "absences",
    "arithmetic",
    "checker",
    "estimates",
    "export",
    "history",
    "observations",
    "replay",
)
RECORDER_MODULES = ("read_bursts", "recorder", "residents", "session")

_Falsification = Callable[[History, Replay], None]
FALSIFICATIONS: list[tuple[str, _Falsification]] = []


@pytest.fixture(scope="module")
def directory(tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("checker") / "history"
    run_faults(
        directory, ["pause_leader"], preset="small", operator_count=3, fault_seconds=5, seed=0
    )
    return directory


@pytest.fixture(scope="module")
def replay(directory) -> Replay:
    violations, replay = check_history(History.load(directory))
    assert not violations
    return replay


def expect_violation(*codes: str) -> Callable[[_Falsification], _Falsification]:
    def register_falsification(falsify: _Falsification) -> _Falsification:
        FALSIFICATIONS.extend((code, falsify) for code in codes)
        return falsify

    return register_falsification


def select_entries(history: History, kind: str) -> list[Entry]:
    return [entry for entry in history.ledger if entry.payload.kind == kind]


def get_last_success(history: History, kind: str) -> Request:
    """Return the request with a private copy of its body."""
    request = history.select_successes(kind)[-1]
    request.body = copy.deepcopy(request.body)
    return request


def get_first_read(history: History) -> Request:
    """Return the first read of a step, with a private copy of its body."""
    request = next(read for read in history.select_successes("read") if read.body["step"])
    request.body = copy.deepcopy(request.body)
    return request


def get_last_page(history: History) -> dict:
    """Return the last paged record that has a charge."""
    pages = [each.body for each in history.select_successes("record") if each.job_count]
    return [page for page in pages if any(s["epsilon_charged"] for s in page["studies"])][-1]


def repeat_at_end(history: History, request: Request) -> None:
    time = max(each.end for each in history.requests) + 1
    history.requests.append(dataclasses.replace(request, start=time, end=time))


def toggle_members(seal: Entry, rows) -> None:
    seal.payload.cohort_delta = (
        BitMap.deserialize(seal.payload.cohort_delta) ^ BitMap(rows)
    ).serialize()


def find_exclusion(history: History) -> tuple[Request, Entry]:
    """Return a revocation that was never undone, and the seal of a later query."""
    # The last seal may follow the job's cancellation, and then has no effect.
    query_index = select_entries(history, "StepCommitted")[-1].payload.query_index
    seals = select_entries(history, "CohortSealed")
    seal = next(each for each in seals if each.payload.query_index == query_index)
    granted_keys = {request.public_key for request in history.select_requests("grant")}
    return next(
        (request, seal)
        for request in history.select_successes("revoke")
        if request.public_key not in granted_keys
        and request.body["commit_index"] < seal.payload.query_index
    )


# P1


@expect_violation("P1.lost", "P2.replay", "P3.lost")
def lose_committed_entries(history, replay):
    for entries in history.exports.values():
        del entries[get_first_read(history).body["commit_index"] - 1 :]


@expect_violation("P1.lost")
def read_uncommitted_step(history, replay):
    get_first_read(history).body["step_hash"] = "00" * 32


@expect_violation("P1.lost")
def return_lost_charges(history, replay):
    message = msgpack.encode(["HistoriesReturned", [[bytes(32), {0: 5}, 1, None, None]]])
    select_entries(history, "NodeSigned")[-1].payload.message = message


@expect_violation("P1.fork")
def fork_one_export(history, replay):
    entries = next(each for each in history.exports.values() if each is not history.ledger)
    entries[-1].hash = "00" * 32


@expect_violation("P1.two_leaders")
def elect_two_leaders(history, replay):
    for request in history.select_successes("status"):
        request.body["role"] = "leader"


# P2


@expect_violation("P2.decision")
def change_decision(history, replay):
    select_entries(history, "StepCommitted")[0].payload.accepted_index += 1


def get_last_move(history: History) -> tuple[dict, SimpleNamespace]:
    """Return the plan and the StepCommitted entry of the last step that accepted a move."""
    steps = [entry.payload for entry in select_entries(history, "StepCommitted")]
    step = [step for step in steps if step.accepted_index][-1]
    return history.ledger[step.query_index - 1].payload.plan, step


@expect_violation("P2.decision")
def accept_move_that_loses_100_temperatures(history, replay):
    plan, step = get_last_move(history)
    sums = np.frombuffer(step.sums, "<i8").copy()
    for _, word_index, gain_scale in plan["moves"]:
        sums[word_index] = -1 - 100 * plan["temperature"] * 2**24 / gain_scale / plan["clip_norm"]
    step.sums = sums.tobytes()


@expect_violation("P2.decision")
def reject_move_that_the_rule_accepts(history, replay):
    get_last_move(history)[1].accepted_index = 0


@expect_violation("P2.candidates")
def score_63_candidates(history, replay):
    plan, _ = get_last_move(history)
    plan["candidates"] = plan["candidates"][: -4 * plan["parameter_count"]]


@expect_violation("P2.replay")
def invert_listed_acceptance(history, replay):
    page = next(each for each in history.select_successes("steps") if each.body["steps"])
    page.body["steps"][0]["accepted"] ^= True


@expect_violation("P2.estimate")
def converge_4_1_standard_errors_from_the_pooled_estimate(history, replay):
    job_id, job = next((job_id, job) for job_id, job in replay.jobs.items() if job.steps)
    pooled = compute_pooled_estimates(history, replay, job_id)
    distances = np.abs(np.subtract(job.steps[-1].parameters, list(pooled.values())))
    estimate = history.ledger[job.steps[-1].entry.index - 1].payload.estimate
    estimate.update(progress=1, converged=True, standard_errors=list(distances / [1, 4.1, 1]))


@expect_violation("P2.trajectory")
def change_incumbent_by_one_bit(history, replay):
    plan = next(
        e for e in select_entries(history, "QueryOpened") if e.payload.step == 2
    ).payload.plan
    plan["candidates"] = bytes([plan["candidates"][0] ^ 1]) + plan["candidates"][1:]


@expect_violation("P2.cohort", "P4.dropped")
def drop_member_silently(history, replay):
    seal = select_entries(history, "CohortSealed")[0]
    toggle_members(seal, [BitMap.deserialize(seal.payload.cohort_delta).max()])


@expect_violation("P2.checksum")
def flip_bit_of_released_sum(history, replay):
    step = select_entries(history, "StepCommitted")[0].payload
    step.sums = bytes([step.sums[0] ^ 1]) + step.sums[1:]


@expect_violation("P2.checksum")
def flip_bit_of_masked_sum(history, replay):
    seal = select_entries(history, "CohortSealed")[0].payload
    seal.masked_sum = bytes([seal.masked_sum[0] ^ 1]) + seal.masked_sum[1:]


@expect_violation("P2.false_fault")
def record_fault_of_correct_node(history, replay):
    payload = SimpleNamespace(kind="FaultRecorded", name="node-0")
    history.ledger.append(Entry(len(history.ledger) + 1, 1, payload, None, ""))


@expect_violation("P2.absent_node", "P4.few_nodes")
def omit_node(history, replay):
    select_entries(history, "CohortSealed")[0].payload.node_indices = BitMap([0]).serialize()


def omit_nodes(history: History, replay: Replay, node_count: int) -> None:
    """The first seal omits node_count of the ten nodes together with their residents."""
    seal = select_entries(history, "CohortSealed")[0]
    seal.payload.node_indices = (
        BitMap.deserialize(seal.payload.node_indices) - BitMap(range(node_count))
    ).serialize()
    seal.payload.late_node_indices = b""
    members = BitMap.deserialize(seal.payload.cohort_delta)
    toggle_members(seal, [row for row in members if replay.columns["node"][row] < node_count])


@expect_violation("P2.outage")
def seal_during_outage(history, replay):
    omit_nodes(history, replay, node_count=4)


@expect_violation("P2.outage_wait", "P4.outage_warning")
def seal_at_once_above_the_default_tolerance(history, replay):
    for entry in select_entries(history, "JobSubmitted"):
        entry.payload.outage_limits["tolerance_percent"] = None
    omit_nodes(history, replay, node_count=1)


@expect_violation("P4.ready_node")
def omit_ready_node(history, replay):
    omit_nodes(history, replay, node_count=1)
    polls = history.select_successes("status")
    for poll in polls:
        poll.body["ready_node_count"] = 10
    polls[0].body = polls[0].body | {"commit_index": 1}


@expect_violation("P2.imbalance")
def omit_node_without_imbalance(history, replay):
    omit_nodes(history, replay, node_count=1)
    for entry in select_entries(history, "QueryOpened"):
        entry.payload.plan["is_search"] = False
    for entry in select_entries(history, "CohortSealed"):
        entry.payload.imbalance = [0.0, 0.0, 0.0]


@expect_violation("P2.replay")
def misreport_unreachable_count_of_step(history, replay):
    page = next(each for each in history.select_successes("steps") if each.body["steps"])
    page.body["steps"][0]["unreachable_count"] += 1


@expect_violation("P2.quorum", "P4.late_charge")
def list_charged_nodes_as_late(history, replay):
    seal = select_entries(history, "CohortSealed")[0].payload
    seal.late_node_indices = seal.node_indices


@expect_violation("P2.replay")
def change_listed_step(history, replay):
    page = next(each for each in history.select_successes("steps") if each.body["steps"])
    page.body["steps"][0]["parameters"][0] += 1e-9


# P3


@expect_violation("P3.included")
def include_revoked_resident(history, replay):
    revocation, seal = find_exclusion(history)
    toggle_members(seal, [replay.rows[revocation.public_key]])


@expect_violation("P3.no_consent")
def include_resident_with_other_purpose(history, replay):
    rows = [row for row, rule in enumerate(replay.rules) if rule["purposes"] == ["commercial"]]
    toggle_members(select_entries(history, "CohortSealed")[0], rows)


@expect_violation("P3.refused")
def refuse_committed_revocation(history, replay):
    for request in history.select_successes("revoke"):
        request.outcome = "refused"


@expect_violation("P3.deadline")
def answer_revocations_late(history, replay):
    for request in history.select_requests("revoke"):
        request.end = request.start + 10.01


@expect_violation("P3.deadline")
def leave_revocations_unanswered(history, replay):
    for request in history.select_requests("revoke"):
        request.outcome = "no_answer"


@expect_violation("P3.deadline")
def ignore_revocation_at_responsive_operator(history, replay):
    answered = history.select_successes("revoke")[-1]
    history.requests = [each for each in history.requests if each.kind != "status"]
    history.requests.append(
        dataclasses.replace(answered, outcome="no_answer", end=answered.start + 13)
    )


def append_unanswered_revocation(history: History, duplicate_delay: float, latency: float) -> None:
    """Append an unanswered attempt at each operator, and then an answered duplicate."""
    answered = history.select_successes("revoke")[-1]
    start = max(each.end for each in history.requests) + 20
    attempt = dataclasses.replace(answered, revocation_id="appended", start=start, end=start)
    history.requests += [
        dataclasses.replace(attempt, operator=operator, outcome="no_answer")
        for operator in history.operators
    ]
    start += duplicate_delay
    history.requests.append(dataclasses.replace(attempt, start=start, end=start + latency))


def append_outage(history: History) -> None:
    """Make every operator fail a status poll when the appended revocation starts."""
    history.faults = []
    history.requests += [
        Request("status", each.operator, each.start, each.end, "not_sent", None)
        for each in history.requests
        if each.revocation_id == "appended" and not each.is_answered
    ]


@expect_violation("P3.deadline")
def answer_only_the_duplicate(history, replay):
    append_unanswered_revocation(history, duplicate_delay=1, latency=0.1)


@expect_violation("P3.deadline")
def answer_duplicate_late_after_outage(history, replay):
    append_unanswered_revocation(history, duplicate_delay=13, latency=10.01)
    append_outage(history)


@expect_violation("P3.record")
def misreport_revocation(history, replay):
    record = get_last_success(history, "record").body
    record["is_revoked"] = not record["is_revoked"]


@expect_violation("P3.signature")
def forge_resident_request(history, replay):
    select_entries(history, "ResidentSigned")[0].payload.signature = bytes(64)


@expect_violation("P3.order")
def commit_revocation_before_its_request(history, replay):
    revocation = history.select_successes("revoke")[0]
    history.requests = [r for r in history.requests if r.request_id != revocation.request_id]
    repeat_at_end(history, revocation)


# P4


@expect_violation("P4.small_cohort")
def seal_499_residents(history, replay):
    seal = select_entries(history, "CohortSealed")[0].payload
    seal.cohort_delta = BitMap.deserialize(seal.cohort_delta)[:499].serialize()


@expect_violation("P4.allowance", "P4.ineligible")
def charge_beyond_allowances(history, replay):
    """The job can afford this charge, but the residents with the lowest allowances cannot."""
    opened = history.ledger[select_entries(history, "CohortSealed")[0].payload.query_index - 1]
    opened.payload.plan["rho_units"] = replay.jobs[opened.payload.job_id].entry.payload.rho_units


@expect_violation("P4.minimum_count")
def release_sums_of_an_empty_filter(history, replay):
    select_entries(history, "JobSubmitted")[0].payload.name = EMPTY_FILTER_JOB_NAME


@expect_violation("P4.budget")
def release_sum_without_charge(history, replay):
    opened = history.ledger[select_entries(history, "CohortSealed")[0].payload.query_index - 1]
    opened.payload.plan["rho_units"] = 0


def append_abandoned_queries(history: History, query_count: int) -> None:
    """Append a new researcher's job, which opens and abandons query_count queries at one time."""
    ledger, opened = history.ledger, select_entries(history, "QueryOpened")[0].payload

    def append_entry(fields: dict) -> int:
        payload, index = SimpleNamespace(**fields), len(ledger) + 1
        ledger.append(dataclasses.replace(ledger[-1], index=index, payload=payload))
        return index

    submission = vars(select_entries(history, "JobSubmitted")[0].payload)
    append_entry(submission | {"job_id": "probe", "researcher": "prober"})
    for _ in range(query_count):
        query_index = append_entry(vars(opened) | {"job_id": "probe"})
        append_entry({"kind": "QueryAbandoned", "query_index": query_index})


@expect_violation("P4.rate_limit")
def abandon_21_queries(history, replay):
    append_abandoned_queries(history, 21)


@expect_violation("P4.conversion")
def inflate_budget(history, replay):
    submission = select_entries(history, "JobSubmitted")[0].payload
    submission.rho_units += submission.rho_units // 10**5


@expect_violation("P4.charge")
def misreport_resident_charge(history, replay):
    """One query costs about a hundredth of a job, so this is far less than a second charge."""
    get_last_success(history, "record").body["epsilon_spent"] += 1e-4


@expect_violation("P4.charge")
def omit_studies_from_page(history, replay):
    get_last_page(history)["studies"].clear()


@expect_violation("P4.job_account")
def misreport_job_charge(history, replay):
    get_first_read(history).body["epsilon_spent"] *= 1.001


@expect_violation("P4.job_account")
def misreport_refusal_count(history, replay):
    get_first_read(history).body["refused_count"] += 1000


@expect_violation("P4.refusal")
def invert_refusals(history, replay):
    for request in history.select_successes("record"):
        for study in request.body["studies"]:
            study["refused_index"] = None if study["refused_index"] else 1


@expect_violation("P4.absence")
def misreport_unreachable_query_count(history, replay):
    get_last_page(history)["studies"][0]["unreachable_query_count"] += 1


@expect_violation("P4.coverage")
def misreport_coverage(history, replay):
    get_first_read(history).body["coverage"]["included"] -= 1e-4


@expect_violation("P4.late_count")
def misreport_late_query_count(history, replay):
    get_last_page(history)["studies"][0]["late_query_count"] += 1


# P5


@expect_violation("P5.page")
def skip_job_between_pages(history, replay):
    get_last_page(history)["earlier_job_count"] -= 1


@expect_violation("P5.page")
def repeat_study_in_page(history, replay):
    get_last_page(history)["studies"] *= 2


@expect_violation("P5.study")
def misreport_state_of_study(history, replay):
    get_last_page(history)["studies"][0]["state"] = "failed"


@expect_violation("P5.stale")
def repeat_old_step(history, replay):
    repeat_at_end(history, get_first_read(history))


@expect_violation("P5.stale")
def repeat_old_record(history, replay):
    repeat_at_end(history, history.select_successes("record")[0])


@expect_violation("P5.stale")
def report_readiness_while_behind(history, replay):
    repeat_at_end(history, history.select_successes("ready")[0])


@expect_violation("P5.dictionary")
def read_unpublished_dictionary(history, replay):
    get_last_success(history, "dictionary").body["dictionary"]["columns"].pop()


@expect_violation("P5.value")
def change_read_estimate(history, replay):
    get_first_read(history).body["parameters"]["b_time"]["estimate"] += 1e-9


# Progress


@expect_violation("progress.stalled")
def stall_after_faults(history, replay):
    history.requests = [r for r in history.requests if r.end < history.stop_time]


@expect_violation("progress.rate_limited")
def pause_job_at_the_rate_limit(history, replay):
    get_first_read(history).body["reason"] = "rate limited"


@expect_violation("progress.export")
def lose_exports(history, replay):
    history.exports = {"operator-0": history.ledger}


@expect_violation("progress.error")
def answer_with_internal_error(history, replay):
    get_first_read(history).outcome = "internal"


@expect_violation("progress.job_failed")
def fail_job(history, replay):
    payload = select_entries(history, "QueryOpened")[0].payload
    payload.kind, payload.reason = "JobFailed", "an error"


@expect_violation("progress.fault")
def exit_during_fault(history, replay):
    history.faults[0]["error"] = "operator-0 exited by itself"


@pytest.mark.parametrize(
    "falsify", dict.fromkeys(falsify for _, falsify in FALSIFICATIONS), ids=lambda f: f.__name__
)
def test_falsified_history_is_reported(directory, replay, falsify):
    history = History.load(directory)
    falsify(history, replay)
    violations, _ = check_history(history)
    assert {code for code, each in FALSIFICATIONS if each is falsify} <= violations.keys()


def test_prompt_duplicate_after_total_outage_is_not_late(directory):
    history = History.load(directory)
    append_unanswered_revocation(history, duplicate_delay=13, latency=0.1)
    append_outage(history)
    assert not check_history(history)[0]


def test_20_abandoned_queries_are_within_the_rate_limit(directory):
    history = History.load(directory)
    append_abandoned_queries(history, 20)
    assert not check_history(history)[0]


@pytest.mark.parametrize(("allowance", "expected_allowance"), [(5, 10), (20, 20)])
def test_open_query_follows_only_a_raised_allowance(allowance, expected_allowance):
    replay, query = Replay(Violations(), 0), SimpleNamespace(allowances=np.array([10]))
    replay.delta, replay._active["job"] = 1e-7, SimpleNamespace(queries=[query])
    replay._add_rows(1)
    replay._write_rule(0, {"epsilon_allowance": 1}, allowance)
    assert query.allowances[0] == expected_allowance


def test_every_check_has_a_falsification():
    source = "".join(Path(__file__).with_name(f"{m}.py").read_text() for m in CHECKER_MODULES)
    codes = set(re.findall(r'"((?:P\d|progress)\.\w+)"', source))
    assert codes == {code for code, _ in FALSIFICATIONS} | {"P2.intervals"}


@pytest.mark.parametrize(
    ("z_scores", "expected_codes"),
    [
        ([3.9, -2.5] + 8 * [1.9], set()),
        (5 * [2.0] + 5 * [0.0], {"P2.intervals"}),
        ([0.0, np.nan], {"P2.estimate"}),
    ],
)
def test_intervals_must_cover_the_pooled_estimates(z_scores, expected_codes):
    violations = Violations()
    check_z_scores({str(i): {"b_time": score} for i, score in enumerate(z_scores)}, violations)
    assert violations.keys() == expected_codes


def test_changed_entry_breaks_the_hash_chain(directory, tmp_path):
    head, rows = read_rows(directory / "operator-0.export")
    rows[-2][2] += b"\0"
    write_export(tmp_path / "changed.export", head, rows)
    with pytest.raises(ExportError, match=f"entry {len(rows) - 1} "):
        read_export(tmp_path / "changed.export")


@pytest.mark.parametrize("module", CHECKER_MODULES + RECORDER_MODULES)
def test_module_imports_nothing_from_the_product(module):
    allowed_modules = {f"tests.history.{name}" for name in CHECKER_MODULES + RECORDER_MODULES}
    for node in ast.walk(ast.parse(Path(__file__).with_name(f"{module}.py").read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                name = f"{getattr(node, 'module', alias.name)}.{alias.name}"
                if name.startswith(("choiceledger", "tests")):
                    assert ".".join(name.split(".")[:3]) in allowed_modules
