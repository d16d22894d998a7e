"""The labs and the residents. Each load appends its records to a file of JSON lines as it goes."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import uvloop

from benchmarks.cluster import revocation_burst
from benchmarks.cluster.shared_consortium import scenario as settings
from benchmarks.cluster.shared_consortium.machines import sleep_until
from benchmarks.cluster.timed_fit import time_audit
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection, create_anonymous_context
from choiceledger.client.errors import ApiError, JobEndedError
from choiceledger.client.resident import ResidentClient
from choiceledger.client.status import fetch_status
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport import credentials
from choiceledger.transport.identity import Role

SEARCH_JOB_ID = "search"
_BURST_CONNECTION_COUNT = 500
_THREAD_COUNT = 256
_STATUS_INTERVAL_SECONDS = 2
_STATUS_FIELDS = (
    *("name", "term", "ready_node_count", "ready_resident_count"),
    *("quarantined_count", "overdue_node_count"),
)


class Clients:
    def __init__(self, cluster, scenario, output_directory):
        self.cluster, self.scenario, self.output_directory = cluster, scenario, output_directory
        output_directory.mkdir(parents=True, exist_ok=True)
        scenario.save(output_directory)
        self._config = load_config(cluster.config_path)
        self._addresses = {x.name: x.address for x in cluster.select_processes(Role.OPERATOR)}
        source = self._config.get_directory(None) / credentials.CREDENTIALS_DIRECTORY_NAME
        self._profile = credentials.read_profile(source / credentials.PROFILE_FILE_NAME)
        self._context = create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME)
        self._has_ended = multiprocessing.Event()

    def write_record(self, load_name, **fields):
        with (self.output_directory / f"{load_name}.jsonl").open("ab", buffering=0) as file:
            file.write(msgspec.json.encode({"time": time.time(), **fields}) + b"\n")

    def connect_lab(self, lab_index):
        directory = self.cluster.get_credentials_directory(settings.format_lab_name(lab_index))
        return Client(directory / "client.toml", progress=False)

    def run_fit(self, load_name, lab_index, deadline):
        with self.connect_lab(lab_index) as client:
            try:
                job = client.submit_fit(
                    self.scenario.population.model_text, **self.scenario.job_options
                )
            except ApiError as error:
                return self.write_record("errors", load=load_name, error=str(error))
            return self._record_job(load_name, client, job.job_id, deadline)

    def run_loads(self, start_time, timeout_seconds):
        """Run the search and every load beside it. Jobs are cancelled after timeout_seconds."""
        scenario, deadline = self.scenario, start_time + timeout_seconds
        self.write_record("start", start_time=start_time)
        loads = self._send_revocations, self._send_burst, self._send_reads, self._poll_status
        processes = [multiprocessing.Process(target=x, args=(start_time,)) for x in loads]
        for process in processes:
            process.start()
        try:
            with self.connect_lab(0) as client, ThreadPoolExecutor(1) as pool:
                variants = scenario.create_variants()
                sleep_until(start_time)
                client.submit_search(variants, job_id=SEARCH_JOB_ID, **scenario.job_options)
                search = pool.submit(self._record_job, "search", client, SEARCH_JOB_ID, deadline)
                for index in range(scenario.interactive_fit_count):
                    sleep_until(start_time + (index + 0.5) * scenario.interval_seconds)
                    if time.time() < deadline:
                        self.run_fit("interactive", 1 + index % (settings.LAB_COUNT - 1), deadline)
            search.result()
            sleep_until(start_time + (settings.OPERATOR_LOSS_TIME + 1) * scenario.interval_seconds)
            # The record must show the successor, however short the interval.
            while "term" not in (status := self.read_status()) and time.time() < deadline:
                time.sleep(_STATUS_INTERVAL_SECONDS)
            self.write_record("status", **status)
        finally:
            self._has_ended.set()
            for process in processes:
                process.join()
        self.write_record("audit", **time_audit(self.cluster.config_path))

    def _record_job(self, load_name, client, job_id, deadline):
        states = []

        def record_state(job):
            if job and [(job.step, job.state, job.reason)] != states[-1:]:
                states.append((job.step, job.state, job.reason))
                fields = {"step": job.step, "state": job.state, "reason": job.reason}
                self.write_record("progress", job_id=job_id, progress=job.progress, **fields)

        try:
            client.wait(job_id, timeout_seconds=deadline - time.time(), on_status=record_state)
        except TimeoutError:
            client.cancel(job_id)
        except JobEndedError:
            pass  # The record has its state and reason.
        job = client.get_details(job_id).job
        step_seconds = [step.wall_seconds for step in client.get_steps(job_id)]
        self.write_record(load_name, job=job, step_seconds=step_seconds)
        return job

    def _send_at_rate(self, load_name, start_time, per_second, send_request):
        """A latency runs from the due time, so a stalled cluster cannot slow the load."""

        def time_request(index, due_time):
            try:
                fields = send_request(index)
            except Exception as error:
                fields = {"error": repr(error)[:200]}
            self.write_record(load_name, seconds=round(time.time() - due_time, 4), **fields)

        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            for index in itertools.count():
                due_time = start_time + index / per_second
                if self._has_ended.wait(max(0, due_time - time.time())):
                    return
                pool.submit(time_request, index, due_time)

    def _create_resident(self, resident_index, connection):
        resident_id = settings.format_resident_id(resident_index)
        seed = derive_resident_seed(self.cluster.resident_secret, resident_id)
        return ResidentClient(seed, connection)

    def _send_revocations(self, start_time):
        """Each resident opens a new connection."""
        resident_indices = self.scenario.list_revoking_residents()[1]

        def revoke_consent(index):
            with Connection(self._profile, self._context) as connection:
                self._create_resident(resident_indices[index], connection).revoke_consent()
            return {"resident": resident_indices[index]}

        per_second = self.scenario.revocations_per_hour / 3600
        self._send_at_rate("revocations", start_time, per_second, revoke_consent)

    def _send_burst(self, start_time):
        """It uses kept connections, since one address may not start 1,000 handshakes a second."""
        scenario, secret = self.scenario, self.cluster.resident_secret
        resident_ids = map(settings.format_resident_id, scenario.list_revoking_residents()[0])
        requests = [revocation_burst.encode_request(secret, each) for each in resident_ids]
        sleep_until(start_time + settings.BURST_TIME * scenario.interval_seconds)
        connection_count = min(_BURST_CONNECTION_COUNT, len(requests))
        arguments = self._context, requests, scenario.burst_per_second, connection_count
        burst = revocation_burst.send_burst(list(self._addresses.values()), *arguments)
        latencies, status_counts, seconds = uvloop.run(asyncio.wait_for(burst, 600))
        counts = {str(status): count for status, count in status_counts.items()}
        self.write_record("burst", latencies=latencies, statuses=counts, seconds=seconds)

    def _send_reads(self, start_time):
        """Half read the search's estimate, and half a resident's record, on kept connections."""
        count, highest_steps = len(self._addresses), [0]
        labs = [self.connect_lab(0) for _ in range(count)]
        connections = [Connection(self._profile, self._context) for _ in range(count)]

        def send_read(index):
            if index % 2:
                resident_index = random.randrange(self.scenario.resident_count)
                self._create_resident(resident_index, random.choice(connections)).get_record()
                return {"kind": "record"}
            known_step, step = max(highest_steps), random.choice(labs).get_job(SEARCH_JOB_ID).step
            if step > known_step:
                highest_steps.append(step)
            return {"kind": "estimate", "is_stale": step < known_step}

        sleep_until(start_time)
        while not self._has_ended.wait(0.5):
            with contextlib.suppress(ApiError):
                send_read(0)
                break
        self._send_at_rate("reads", time.time(), self.scenario.reads_per_second, send_read)

    def _poll_status(self, start_time):
        period = _STATUS_INTERVAL_SECONDS
        self._send_at_rate("status", start_time, 1 / period, lambda _: self.read_status())

    def read_status(self):
        administrator = credentials.Credentials.load(self._config.get_directory(Role.ADMINISTRATOR))
        arguments = administrator.genesis_hash.hex(), administrator.create_client_context()
        status = fetch_status(self._addresses, *arguments, follows_membership=False)
        reports = {probe.name: probe.report for probe in status.operators if probe.report}
        fields, report = {"operator_count": len(reports)}, reports.get(status.leader)
        return fields | {name: getattr(report, name) for name in _STATUS_FIELDS if report}

    def find_blocking_reason(self, min_ready_fraction):
        """Return an empty string once this fraction of the nodes and of the residents is ready."""
        try:
            status = self.read_status()
        except ApiError as error:
            return str(error)
        expected_counts = {
            "ready_node_count": self.scenario.node_count,
            "ready_resident_count": self.scenario.resident_count,
        }
        return "; ".join(
            f"{name} is {status.get(name, 0):,} of {count:,}"
            for name, count in expected_counts.items()
            if status.get(name, 0) < min_ready_fraction * count
        )


def read_records(output_directory, load_name):
    path = output_directory / f"{load_name}.jsonl"
    return list(map(json.loads, path.read_bytes().splitlines())) if path.exists() else []
