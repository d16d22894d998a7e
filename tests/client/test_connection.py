"""The client's failover, against scripted HTTPS servers."""

import json
import os
import pickle
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest

from choiceledger.api import protocol
from choiceledger.client import jobs
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError, ConfigError, JobEndedError, UnavailableError
from choiceledger.client.http.connection_pool import ConnectionPool
from choiceledger.client.resident import ResidentClient
from choiceledger.consensus.entries import Member
from choiceledger.transport.addresses import format_private_link
from choiceledger.transport.credentials import ConsortiumProfile
from choiceledger.transport.identity import Role
from tests.client.documents import create_result
from tests.cluster.harness import wait_until
from tests.transport.support import CredentialFactory


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        server = self.server
        server.requests.append(self.headers)
        if server.behaviour == "hang":
            server.is_released.wait()
            return
        is_success = server.behaviour == "succeed"
        error = {"error": {"code": server.behaviour, "message": "scripted"}}
        body = json.dumps(server.name if is_success else error).encode()
        self.send_response(200 if is_success else 500)
        for name, value in {**server.response_headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.do_POST()

    def log_message(self, *arguments):
        pass


class ScriptedOperators:
    def __init__(self, directory):
        self.view_path = directory / "view.json"
        self.credentials = CredentialFactory(directory).issue_credentials(Role.OPERATOR, "any")
        self.servers = []

    def start_server(self, behaviour, **response_headers):
        """behaviour is succeed, hang, drop_connections or an error code."""
        server = ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler)
        context = self.credentials.create_server_context(require_client_certificate=False)
        if behaviour == "drop_connections":
            server.verify_request = lambda *_: False
        else:
            server.socket = context.wrap_socket(server.socket, server_side=True)
        server.name, server.address = f"o{len(self.servers)}", f"127.0.0.1:{server.server_port}"
        server.behaviour, server.response_headers = behaviour, response_headers
        server.requests, server.is_released = [], threading.Event()
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.servers.append(server)
        return server

    def connect(self, *servers, genesis_hash="ab" * 32, **options):
        members = tuple(Member(server.name, "", server.address) for server in servers)
        profile = ConsortiumProfile(1, genesis_hash, members, ())
        context = self.credentials.create_client_context()
        return Connection(profile, context, view_path=self.view_path, **options)


@pytest.fixture
def operators(tmp_path):
    operators = ScriptedOperators(tmp_path)
    yield operators
    for server in operators.servers:
        server.is_released.set()
        server.shutdown()
        server.server_close()


def post_request(connection, **options):
    return json.loads(connection.request_bytes("POST", "/", **options))


def test_request_reaches_the_one_working_operator_and_stays_there(operators):
    behaviours = ("hang", "drop_connections", "refused", "rate_limited", "succeed")
    servers = [operators.start_server(behaviour) for behaviour in behaviours]
    with operators.connect(*servers) as connection:
        assert post_request(connection) == "o4"
        assert connection._order_operators()[0][0] == "o4"


@pytest.mark.parametrize(
    ("behaviours", "expected_code"),
    [
        (("refused", "drop_connections", "rate_limited"), "refused"),
        (("refused", "unconfirmed", "refused"), "unconfirmed"),
        (("refused", "hang"), "unconfirmed"),
    ],
)
def test_write_is_refused_only_if_no_attempt_can_take_effect(operators, behaviours, expected_code):
    servers = [operators.start_server(behaviour) for behaviour in behaviours]
    with operators.connect(*servers) as connection, pytest.raises(UnavailableError) as caught:
        post_request(connection, timeout_seconds=2 if "hang" in behaviours else 60)
    assert caught.value.code == expected_code


@pytest.mark.parametrize(
    ("path", "expected_code"),
    [
        ("/v1/jobs", "unconfirmed"),
        ("/v1/admin/membership", "unconfirmed"),
        ("/v1/resident/grant", "unconfirmed"),
        ("/v1/plan", "stale"),
    ],
)
@pytest.mark.parametrize("behaviour", ["hang", "unconfirmed"])
def test_write_is_not_rejected_while_a_copy_can_take_effect(
    operators, behaviour, path, expected_code
):
    servers = [operators.start_server(behaviour), operators.start_server("stale")]
    with operators.connect(*servers) as connection, pytest.raises(ApiError) as caught:
        connection._preferred_name = "o0"
        connection.request_bytes("POST", path, timeout_seconds=3)
    assert caught.value.code == expected_code


@pytest.mark.parametrize("code", ["forbidden", "unauthenticated"])
def test_write_whose_credential_is_revoked_meanwhile_may_have_taken_effect(operators, code):
    servers = [operators.start_server("unconfirmed"), operators.start_server(code)]
    with operators.connect(*servers) as connection, pytest.raises(UnavailableError) as caught:
        connection._preferred_name = "o0"
        connection.request_bytes("POST", "/v1/jobs")
    assert caught.value.code == "unconfirmed"


def drop_next_connection(server):
    def drop_first_connection():
        del server.get_request
        socket.socket.accept(server.socket)[0].close()
        raise OSError("dropped")

    server.get_request = drop_first_connection


def test_link_client_connects_again_after_a_dropped_handshake(operators, tmp_path):
    server = operators.start_server("succeed")
    server.name = {"ledger_id": "ab" * 32, "addresses": [], "time_ms": 0}
    drop_next_connection(server)
    authority_path = tmp_path / "trusted.pem"
    authority_path.write_text(ssl.DER_cert_to_PEM_cert(operators.credentials.authority_der))
    client = ResidentClient.from_link(
        format_private_link(server.address, bytes(32)), authority_path
    )
    assert client.connection.genesis_hash.hex() == "ab" * 32


def test_connection_that_is_dropped_before_its_handshake_is_repeated(operators):
    server = operators.start_server("succeed")
    drop_next_connection(server)
    with operators.connect(server) as connection:
        assert post_request(connection, timeout_seconds=60) == "o0"
    assert len(server.requests) == 1


def test_client_waits_in_the_handshake_queue_of_a_busy_operator(operators):
    server = operators.start_server("succeed")
    server.get_request = lambda: server.is_released.wait(3.2) or server.socket.accept()
    with operators.connect(server) as connection:
        assert post_request(connection) == "o0"


def test_pending_attempt_keeps_its_descriptor_until_it_ends(operators):
    server = operators.start_server("hang")

    def count_sockets():
        connections = psutil.Process().net_connections()
        return sum(each.raddr[1:] == (server.server_port,) for each in connections)

    connection = operators.connect(server)
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(post_request, connection, timeout_seconds=60)
        wait_until(lambda: server.requests)
        connection.close()
        pending_count = count_sockets()
        server.is_released.set()
        assert isinstance(request.exception(), UnavailableError)
    assert (pending_count, count_sockets()) == (1, 0)


def test_connection_is_reused_by_neither_a_concurrent_request_nor_a_forked_child(monkeypatch):
    pool = ConnectionPool(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    with pool.borrow_client("address") as first, pool.borrow_client("address") as second:
        assert first is not second
    with pool.borrow_client("address") as client:
        assert client is first
    monkeypatch.setattr(os, "getpid", os.getppid)
    with pool.borrow_client("address") as client:
        assert client not in (first, second)


def test_conclusive_error_is_not_retried(operators):
    server = operators.start_server("unknown_job")
    with operators.connect(server) as connection, pytest.raises(ApiError) as caught:
        post_request(connection, retry_seconds=60)
    assert (caught.value.code, len(server.requests)) == ("unknown_job", 1)


def test_pinned_connection_contacts_no_other_operator(operators):
    servers = [operators.start_server("refused"), operators.start_server("succeed")]
    with pytest.raises(UnavailableError):
        post_request(operators.connect(*servers, operator_name="o0"))
    with pytest.raises(ConfigError, match="unknown operator 'o9'"):
        post_request(operators.connect(*servers, operator_name="o9"))
    assert servers[1].requests == []


def test_checkpoint_and_membership_outlast_the_process(operators):
    checkpoint = f"50:{'cd' * 32}:0"
    successor = operators.start_server("succeed", **{protocol.CHECKPOINT_HEADER: f"7:{'0' * 64}:0"})
    directory = json.dumps({"epoch": 2, "addresses": {successor.name: successor.address}})
    headers = {protocol.CHECKPOINT_HEADER: checkpoint, protocol.OPERATORS_HEADER: directory}
    founder = operators.start_server("succeed", **headers)
    with operators.connect(founder) as connection:
        post_request(connection)
    founder.behaviour = "refused"
    with operators.connect(founder) as connection:
        assert post_request(connection) == post_request(connection) == successor.name
    assert {request[protocol.CHECKPOINT_HEADER] for request in successor.requests} == {checkpoint}
    assert operators.connect(founder, genesis_hash="ef" * 32).view.checkpoint.index == 1


@pytest.mark.parametrize("operator_name", [None, "o0"])
def test_stored_address_does_not_hide_a_renewed_one(operators, operator_name):
    old = operators.start_server("succeed", **{protocol.CHECKPOINT_HEADER: f"7:{'0' * 64}:0"})
    with operators.connect(old) as connection:
        post_request(connection)
    old.behaviour, moved = "hang", operators.start_server("succeed")
    moved.name = old.name
    with operators.connect(moved, operator_name=operator_name) as connection:
        assert post_request(connection) == "o0"
    assert len(moved.requests) == 1


def test_restored_ledger_does_not_erase_the_address_of_a_moved_operator(operators):
    def create_headers(checkpoint, address):
        directory = json.dumps({"epoch": 1, "addresses": {"o0": address}})
        return {protocol.CHECKPOINT_HEADER: checkpoint, protocol.OPERATORS_HEADER: directory}

    old, moved = operators.start_server("succeed"), operators.start_server("succeed")
    old.response_headers = create_headers(f"7:{'0' * 64}:0", moved.address)
    moved.response_headers = create_headers(f"3:{'0' * 64}:5", old.address)
    for expected_name in ("o0", "o1", "o1"):
        with operators.connect(old) as connection:
            assert post_request(connection) == expected_name
        old.behaviour = "refused"


def test_fork_waits_for_the_requests_of_other_threads(operators):
    server = operators.start_server("hang")
    with operators.connect(server) as connection, ThreadPoolExecutor(1) as executor:
        executor.submit(post_request, connection)
        wait_until(lambda: server.requests)
        threading.Timer(0.5, server.is_released.set).start()
        if not (pid := os.fork()):
            os._exit(not server.is_released.is_set())
        assert os.waitpid(pid, 0)[1] == 0


def test_thread_that_has_used_tls_does_not_exit(operators, monkeypatch):
    """OpenSSL takes a process-wide lock in an exiting thread, which a fork cannot wait for."""
    threads, send_request = set(), Connection._send_request

    def record_thread(*arguments):
        threads.add(threading.current_thread())
        return send_request(*arguments)

    monkeypatch.setattr(Connection, "_send_request", record_thread)
    with operators.connect(operators.start_server("succeed")) as connection:
        for _ in range(20):
            post_request(connection)
    assert all(thread.is_alive() for thread in threads)


def test_errors_keep_their_attributes_through_pickling():
    unavailable = UnavailableError("unconfirmed", "message")
    unavailable.job_id = "job"
    for error in (
        ApiError("code", "message"),
        unavailable,
        JobEndedError(create_result([0] * 3, [1] * 3).job),
    ):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


@pytest.mark.timeout(60)
def test_wait_ends_if_the_consortium_never_answers(operators, monkeypatch):
    connection = operators.connect(operators.start_server("refused"))
    monkeypatch.setattr(Connection, "from_config", lambda *_: connection)
    monkeypatch.setattr(jobs, "load_config", lambda _: None)
    monkeypatch.setattr(jobs, "_FIRST_CONTACT_TIMEOUT_SECONDS", 0.5)
    with jobs.JobClient(progress=False) as client:
        with pytest.raises(UnavailableError, match="job base is unaffected"):
            client.wait("base")
        with pytest.raises(TimeoutError, match="cannot be read after 1 seconds"):
            client.wait("base", timeout_seconds=1)


def test_recovered_ledger_replaces_a_higher_checkpoint(operators):
    server = operators.start_server("succeed", **{protocol.CHECKPOINT_HEADER: f"50:{'0' * 64}:0"})
    with operators.connect(server) as connection:
        post_request(connection)
        server.response_headers[protocol.CHECKPOINT_HEADER] = f"40:{'1' * 64}:1"
        post_request(connection)
    assert operators.connect(server).view.checkpoint.index == 40


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (None, "cannot read"),
        ("researcher = ", "is malformed"),
        ('reseacher = "."', "unknown field `reseacher`"),
        ('auditor = "."', 'no line researcher = "DIRECTORY"'),
    ],
)
def test_bad_configuration_names_its_cause(tmp_path, content, message):
    path = tmp_path / "client.toml"
    if content is not None:
        path.write_text(content, "utf-8-sig")
    with pytest.raises(ConfigError, match=message):
        load_config(path).get_directory(Role.RESEARCHER)


def test_revocation_without_a_reply_is_unconfirmed_and_never_called_refused(operators):
    """A lost request and a lost response look the same."""
    server = operators.start_server("hang")
    with operators.connect(server) as connection, pytest.raises(UnavailableError) as caught:
        connection.request_bytes("POST", "/v1/resident/revoke", timeout_seconds=2)
    assert caught.value.code == "unconfirmed"
