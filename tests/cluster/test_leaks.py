"""What leaves the data nodes of a running cluster, and what the operators can make of it."""

import contextlib
import itertools
import json
import math
import struct
import subprocess
import sys
from pathlib import Path

import httpx
import numpy as np
import pandas as pd
import pytest
from nacl.public import PrivateKey

from choiceledger.importer.operations import import_diaries
from choiceledger.importer.readers.mapping import DiaryMapping
from choiceledger.ledger import entries
from choiceledger.ledger.audit.verifier import Replay
from choiceledger.operator.http.routes import status_routes
from choiceledger.operator.queries.rounds import derive_word_format
from choiceledger.operator.storage.files import KeyFile
from choiceledger.privacy.masks import open_session_keys, sum_masks
from choiceledger.privacy.units import QUANTIZED_NORM, RHO_UNIT
from choiceledger.privacy.word_packing import extend_signs
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from tests.cluster.harness import get_error_line
from tests.cluster.population import DICTIONARY_TEXT, MODEL_TEXT, PURPOSE, write_small_population

SENTINEL_NUMBER = 2.7391846052
SENTINEL_LABEL = "qzvxkwhovercraft"
STATUS_PATHS = [route.path for route in status_routes.ROUTES]


def get_names(cluster, role):
    return [process.name for process in cluster.layout.select_processes(role)]


def replay_steps(cluster, job_id):
    """Yield each of the job's committed queries with its released words."""
    with cluster.export_ledger().open("rb") as file:
        replay, queries = Replay(file), {}
        for entry in replay.apply_entries():
            match entry:
                case entries.QueryOpened() if entry.job_id == job_id:
                    queries[replay.state.applied_index] = replay.state.jobs.get_job(job_id).query
                case entries.StepCommitted() if entry.query_index in queries:
                    yield queries[entry.query_index], np.frombuffer(entry.sums, "<i8")


def write_population_with_sentinels(directory):
    """Plant a number and a free-text value in the first diary of each node."""
    write_small_population(directory, node_count=2)
    (directory / "dictionary.toml").write_text(DICTIONARY_TEXT + 'destination = { type = "text" }')
    for path in (directory / "diaries").iterdir():
        diary = pd.read_csv(path)
        is_planted = diary.resident_id == diary.resident_id[0]
        diary.loc[is_planted, ["time_drive", "cost_transit"]] = SENTINEL_NUMBER
        diary["destination"] = np.where(is_planted, SENTINEL_LABEL, "home")
        diary.to_csv(path, index=False)
    return directory


def plant_unknown_modes(cluster, population):
    """Add a trip that the dictionary excludes, as a store from before its publication may hold."""
    for path in (population / "diaries").iterdir():
        pd.read_csv(path)[:1].assign(choice=SENTINEL_LABEL).to_csv(path, index=False)
        mapping = DiaryMapping(unknown_modes="keep", verified=[path.name])
        import_diaries(cluster.layout.get_data_directory(path.stem), [path], [], mapping=mapping)


def contains_sentinel(data):
    patterns = [SENTINEL_LABEL.encode(), str(SENTINEL_NUMBER)[:8].encode()]
    for order in "<>":
        single = struct.pack(f"{order}f", SENTINEL_NUMBER)
        [widened] = struct.unpack(f"{order}f", single)
        patterns += [struct.pack(f"{order}d", value) for value in (SENTINEL_NUMBER, widened)]
        # Four bytes occur by chance in one of 4,000 random megabytes, but the number is planted
        # many times.
        if data.count(single) > 1:
            return True
    return any(pattern in data for pattern in patterns)


@contextlib.contextmanager
def record_node_frames(cluster, directory):
    """Restart the nodes so that each writes its outgoing frames and its log to directory."""
    names = get_names(cluster, Role.NODE)
    cluster.kill_processes(*names)
    with contextlib.ExitStack() as stack:
        for name in names:
            log = stack.enter_context((directory / f"{name}.log").open("wb"))
            arguments = [cluster.layout.get_data_directory(name), directory / f"{name}.frames"]
            process = subprocess.Popen(
                [sys.executable, "-m", "tests.cluster.recording_node", *arguments],
                cwd=Path(__file__).parents[2],
                env=cluster.environment,
                stdout=log,
                stderr=log,
            )
            stack.callback(process.wait)
            stack.callback(process.terminate)
        yield


def test_sentinels_stay_on_their_node(start_cluster, tmp_path):
    population = write_population_with_sentinels(tmp_path / "population")
    cluster = start_cluster(population=population)
    plant_unknown_modes(cluster, population)
    recordings = tmp_path / "recordings"
    recordings.mkdir()
    outputs = {}
    models = {
        "valid": MODEL_TEXT,
        "non-finite": MODEL_TEXT.replace("* time_drive", "* log(2.7 - time_drive)"),
        "text column": MODEL_TEXT.replace("* time_drive", "* destination"),
        "unknown column": MODEL_TEXT.replace("* time_drive", "* origin"),
    }
    with record_node_frames(cluster, recordings):
        results = {}
        for name, model_text in models.items():
            cluster.model_path.write_text(model_text)
            arguments = cluster.format_fit_arguments(iteration_count=12)
            results[name] = result = cluster.run_command(*arguments, "--json")
            outputs[f"{name} model"] = (result.stdout + result.stderr).encode()
        assert results["valid"].returncode == 0, results["valid"].stderr
        assert "'origin'" in get_error_line(results["unknown column"])
        outputs["resident record"] = str(cluster.get_consent("r0")).encode()
        auditor = Credentials.load(cluster.layout.get_credentials_directory("auditor"))
        with httpx.Client(verify=auditor.create_client_context(), trust_env=False) as client:
            for operator, path in itertools.product(auditor.operators, STATUS_PATHS):
                response = client.get(f"https://{operator.http_address}{path}", timeout=60)
                # Only the leader lists the nodes.
                expected_codes = (200, 503) if path == "/v1/status/nodes" else (200,)
                assert response.status_code in expected_codes, (path, response.text)
                outputs[f"{operator.name}{path} {response.status_code}"] = response.content
        assert any(name.endswith("/v1/status/nodes 200") for name in outputs)
        cluster.export_ledger()

    node_directories = {cluster.layout.get_data_directory(n) for n in get_names(cluster, Role.NODE)}
    cluster.stop_processes()
    for path in [*cluster.directory.rglob("*"), *recordings.iterdir()]:
        if path.is_file() and node_directories.isdisjoint(path.parents):
            outputs[str(path)] = path.read_bytes()
    assert [name for name, data in outputs.items() if contains_sentinel(data)] == []

    # The search finds the sentinels where they belong, and the recordings hold the answers.
    for directory in node_directories:
        stored = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
        assert contains_sentinel(stored)
    job_id = json.loads(results["valid"].stdout)["job_id"]
    with (cluster.directory / "ledger.export").open("rb") as file:
        replay = Replay(file)
        query_hashes = [
            replay.state.applied_hash
            for entry in replay.apply_entries()
            if isinstance(entry, entries.QueryOpened) and entry.job_id == job_id
        ]
    assert all(query_hashes[-1] in path.read_bytes() for path in recordings.glob("*.frames"))


def test_no_minority_of_operator_disks_unmasks_a_sealed_sum(start_cluster):
    cluster = start_cluster(operator_count=5)
    job_id = cluster.fit_model(iteration_count=12)["job_id"]
    *_, (query, released_words) = replay_steps(cluster, job_id)
    masked_words = np.frombuffer(query.seal.masked_sum, "<u8", len(released_words))

    shares_by_operator = []
    for operator_index, name in enumerate(query.operator_keys):
        private_key = KeyFile(cluster.layout.get_data_directory(name)).load_key().private_key
        sessions = [
            open_session_keys(
                query.sessions[node_index].sealed_keys, operator_index, PrivateKey(private_key)
            )
            for node_index in query.seal.node_indices
        ]
        shares_by_operator.append(
            {
                key_index: sum_masks(
                    [session[key_index] for session in sessions], query.hash, len(masked_words)
                )
                for key_index in sessions[0]
            }
        )

    word_format, half_ranges = derive_word_format(query), np.full(len(masked_words), 2.0**63)
    half_ranges[: word_format.packed_count] = 2.0 ** (
        word_format.shift + 8 * word_format.byte_count - 1
    )
    for size in range(1, 6):
        for coalition in itertools.combinations(shares_by_operator, size):
            shares = {index: share for held in coalition for index, share in held.items()}
            residual = extend_signs(masked_words - sum(shares.values()), word_format)
            if size >= 3:
                np.testing.assert_array_equal(residual, released_words)
            else:
                # Uniform errors fail each bound with a probability of about 1e-10.
                errors = np.abs(residual - released_words) / half_ranges
                assert errors.min() > 2**-33 and np.median(errors) > 1 / 16


@pytest.mark.parametrize("has_dropouts", [False, True])
def test_released_noise_covers_the_charge(start_cluster, tmp_path, has_dropouts):
    population = write_small_population(tmp_path / "population", resident_count=900, node_count=6)
    offline_fraction = 0.03 if has_dropouts else 0
    cluster = start_cluster("--offline-fraction", offline_fraction, population=population)
    # The diaries add at most 900**2 * rho / 2 = 28 to the sum of squares, which is at least 3000.
    options = ["--purpose", PURPOSE, "--epsilon", 0.05, "--proposer", "plain", "--iterations", 300]
    options += ["--outage-limit", 40, "--outage-tolerance", 40]
    job_id = cluster.run_json("fit", cluster.model_path, *options, "--detach")["job_id"]
    if has_dropouts:
        cluster.wait_for_step(job_id, 1)
        cluster.kill_processes("node-0", "node-1")
    cluster.wait_for_result(job_id)

    standardized, node_counts = [], set()
    for query, words in replay_steps(cluster, job_id):
        required_stddev = 2 * QUANTIZED_NORM / math.sqrt(2 * query.entry.plan.rho_units * RHO_UNIT)
        node_count = len(query.seal.node_indices)
        node_counts.add(node_count)
        # A fifth of the 6 nodes may reveal their noise, so only the others' part counts.
        honest_stddev_fraction = math.sqrt((node_count - 1) / node_count)
        standardized.append(words[:-1] * honest_stddev_fraction / required_stddev)
    noise = np.concatenate(standardized)
    assert min(node_counts) == (4 if has_dropouts else 6)
    assert len(noise) >= 3000
    assert noise.var() == pytest.approx(1, rel=5.5 * math.sqrt(2 / len(noise)))
