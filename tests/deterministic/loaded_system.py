"""A simulated consortium under a load of jobs, reads and revocations."""

import itertools

from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system
from tests.deterministic.network import NetworkConditions

SCORING_MS = 100
SMALL_NODE_NAME, LARGE_NODE_NAME = "node-4", "node-0"
TOLERANT_LIMITS = entries.OutageLimits(10, 5)


class LoadedSystem:
    """Residents revoke and read four times a second, at each operator in turn."""

    def __init__(self, operator_count=3, keeps_jobs_running=False):
        self.system = system = start_system(operator_count)
        system.network.conditions = NetworkConditions(latency_ms=5)
        self.scoring_times_ms = {}
        self.default_ms = SCORING_MS
        system.draw_scoring_time_ms = lambda node: self.scoring_times_ms.get(
            node.name, self.default_ms
        )
        self.revocation_latencies_ms = []
        self._operators = itertools.cycle(system.members)
        self._send_requests()
        for _ in range(2 * keeps_jobs_running):
            self.submit_job(2000)

    @property
    def now_ms(self):
        return self.system.scheduler.now_ms

    def submit_job(self, step_count, limits=TOLERANT_LIMITS):
        """Its last query waits for every node, for up to the default of 300 s."""
        submission = replace(self.system.create_job(step_count, 300_000), outage_limits=limits)
        self.system.commit_command(submission)
        return self.system.get_job(submission.job_id)

    def time_job(self, limits=TOLERANT_LIMITS, step_count=5):
        start_ms, job = self.now_ms, self.submit_job(step_count, limits)
        self.system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 400_000, 20)
        return self.now_ms - start_ms, job

    def time_next_step(self):
        """Return the time until a query that opens from now on has its step."""
        start_ms, index = self.now_ms, self.system.log.commit_index
        jobs = self.system.promises.reference.jobs.active.values()
        self.system.wait_until(
            lambda: all(job.steps and job.steps[-1].opened_index > index for job in jobs), "steps"
        )
        return self.now_ms - start_ms

    def run_with_few_steps(self, duration_ms):
        """Steps take most of the simulation's CPU time."""
        self.default_ms = 1000
        self.system.run_for(duration_ms)
        self.default_ms = SCORING_MS
        self.time_next_step()

    def get_status(self):
        return self.system.wait_for_leader().core.get_status()

    def _send_requests(self):
        system, operator, start_ms = self.system, next(self._operators), self.now_ms
        outcomes = system.submit_command(operator, system.create_revocation(fixtures.SIGNER_IDS[0]))
        system.read_steps(operator)

        def record_latency():
            if not outcomes:
                system.scheduler.schedule(20, record_latency)
            elif not operator.write_ms:
                self.revocation_latencies_ms.append(self.now_ms - start_ms)

        record_latency()
        system.scheduler.schedule(250, self._send_requests)
