"""A cluster whose operators serve browsers as in a deployment, under public certificates."""

import contextlib
import subprocess
import threading

import tomli_w

from choiceledger.simulation.local.processes import format_command
from choiceledger.transport.addresses import format_private_link, parse_address
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.identity import Identity, Role
from tests.residents.support import derive_seed, get_address

PUBLIC_AUTHORITY = create_authority()


class PublicSite:
    """The public host name of operator NAME is NAME.localhost."""

    def __init__(self, cluster):
        """Restart the operators of cluster with certificates from PUBLIC_AUTHORITY."""
        self.cluster = cluster
        names = [process.name for process in cluster.layout.select_processes(Role.OPERATOR)]
        self._address_options = [f"--public-address={self.get_address(name)}" for name in names]
        with self.kill_operators(*names):
            pass

    def get_address(self, name):
        return f"{name}.localhost:{parse_address(get_address(self.cluster, name))[1]}"

    def format_link(self, resident_id, operator_name="operator-0"):
        seed = derive_seed(self.cluster, resident_id)
        return format_private_link(self.get_address(operator_name), seed)

    def start_operator(self, name, *other_hosts):
        layout, options = self.cluster.layout, list(self._address_options)
        for host in (f"{name}.localhost", *other_hosts):
            path = self.cluster.directory / f"{host}.pem"
            key = issue_certificate(PUBLIC_AUTHORITY, Identity(Role.OPERATOR, "web"), [host], 1)
            path.write_bytes(key.encode_pem())
            options += ["--public-certificate", path, path]
        arguments = ["operator", "run", layout.get_data_directory(name), *options]
        with layout.get_log_path(name).open("a") as log_file:
            process = subprocess.Popen(
                format_command("choiceledger", *arguments),
                env=self.cluster.environment,
                stderr=log_file,
            )
        layout.get_pid_file(name).record_process(process.pid)
        threading.Thread(target=process.wait, daemon=True).start()

    @contextlib.contextmanager
    def kill_operators(self, *names):
        """Afterwards, start those that are still stopped and wait until all are ready."""
        self.cluster.kill_processes(*names)
        try:
            yield
        finally:
            for name in names:
                if self.cluster.layout.get_pid_file(name).find_process() is None:
                    self.start_operator(name)
            self.cluster.run_json("status", "--wait")

    def publish_form(self, form):
        path = self.cluster.directory / "form.toml"
        path.write_text(tomli_w.dumps(form), "utf-8")
        self.cluster.run_json("form", "publish", path)
