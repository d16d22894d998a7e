"""`choiceledger status`: the health of the operators, data nodes and jobs."""

import contextlib
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import client_options, print_progress, print_result

if TYPE_CHECKING:
    from choiceledger.client.status import ConsortiumStatus
    from choiceledger.transport.credentials import Credentials

_POLL_INTERVAL_SECONDS = 0.25
_HOUR_MS = 3_600_000


class _DegradedError(click.ClickException):
    exit_code = 3  # 1 is any other failure, and 2 a usage error.


@click.command("status")
@click.argument("directory", required=False, type=click.Path(path_type=Path))
@click.option(
    "--check", "requires_health", is_flag=True, help="Exit with 3 if degraded and with 1 if down."
)
@click.option(
    "--can-stop", "stopped_name", metavar="NAME", help="Fail unless this operator may stop now."
)
@click.option(
    "--wait",
    "should_wait",
    is_flag=True,
    help="Wait until --check and --can-stop pass, or else until the operators asked are ready.",
)
@click.option(
    "--timeout",
    "timeout_seconds",
    type=click.FloatRange(min=0),
    default=600,
    show_default=True,
    help="The seconds after which --wait fails.",
)
@click.option(
    "--link", "prints_link", is_flag=True, help="Print a link that signs in to the status page."
)
@click.option(
    "--hours",
    "lifetime_hours",
    type=click.IntRange(1, 24 * 366),
    default=12,
    show_default=True,
    help="How long --link is valid.",
)
@client_options
def status_command(
    directory: Path | None,
    requires_health: bool,
    stopped_name: str | None,
    should_wait: bool,
    timeout_seconds: float,
    prints_link: bool,
    lifetime_hours: int,
    config_path: Path | None,
    operator_name: str | None,
    as_json: bool,
) -> None:
    """Show the health of the operators, data nodes and jobs, with or without a majority.

    DIRECTORY, instead of --config, is any directory with credentials, such as an operator's.
    """
    from choiceledger.client.errors import UnavailableError
    from choiceledger.client.reporting.status_text import format_status
    from choiceledger.client.status import fetch_status

    credentials, learned = _load_credentials(directory, config_path)
    issued = {member.name: member.http_address for member in credentials.operators}
    addresses = learned | {name: address for name, address in issued.items() if name not in learned}
    if operator_name is not None:
        _require_operator(operator_name, addresses)
        addresses = {operator_name: addresses[operator_name]}
    # Renewed credentials may be newer than the learned addresses.
    renewed = {name: issued.get(name, address) for name, address in addresses.items()}
    if prints_link:
        if requires_health or stopped_name or should_wait:
            raise click.UsageError("--link cannot be combined with --check, --can-stop or --wait")
        preferred = [] if operator_name else [credentials.link_address]
        address = _find_live_address([*preferred, *addresses.values(), *renewed.values()])
        _print_link(credentials, address, lifetime_hours, as_json)
        return
    arguments = credentials.genesis_hash.hex(), credentials.create_client_context()

    def get_status() -> "ConsortiumStatus":
        if renewed != addresses:
            with contextlib.suppress(UnavailableError):
                return fetch_status(addresses, *arguments, follows_membership=operator_name is None)
        return fetch_status(renewed, *arguments, follows_membership=operator_name is None)

    def check_status(status: "ConsortiumStatus") -> None:
        if stopped_name is not None:
            _require_stoppable(status, stopped_name)
        if requires_health:
            _require_health(status)
        elif should_wait and stopped_name is None:
            _require_readiness(status)

    status = _poll_status(get_status, check_status, timeout_seconds if should_wait else 0)
    print_result(status, format_status(status), as_json)
    check_status(status)


def _load_credentials(
    directory: Path | None, config_path: Path | None
) -> tuple["Credentials", dict[str, str]]:
    """Return the credentials, and the operators' addresses that the configured client knows."""
    from choiceledger.api.status import MONITORING_ROLES
    from choiceledger.client.config import load_config
    from choiceledger.client.connection import Connection
    from choiceledger.transport.credentials import Credentials

    if directory is not None:
        return Credentials.load(directory), {}
    config = load_config(config_path)
    roles = [role for role in MONITORING_ROLES if role in config.directories]
    credentials = Credentials.load(config.get_directory(roles[0] if roles else None))
    with Connection.from_config(config, None) as connection:
        return credentials, connection.view.get_addresses()


def _poll_status(
    get_status: Callable[[], "ConsortiumStatus"],
    check_status: Callable[["ConsortiumStatus"], None],
    timeout_seconds: float,
) -> "ConsortiumStatus":
    """Return the first status that passes the check, or else the one after the timeout."""
    from choiceledger.client.errors import UnavailableError

    deadline, previous_cause = time.monotonic() + timeout_seconds, ""
    while time.monotonic() < deadline:
        try:
            check_status(status := get_status())
            return status
        except (click.ClickException, UnavailableError) as error:
            if str(error) != previous_cause:
                print_progress(f"Waiting: {error}")
            previous_cause = str(error)
        time.sleep(_POLL_INTERVAL_SECONDS)
    return get_status()


def _require_operator(name: str, known_names: Collection[str]) -> None:
    from choiceledger.client.errors import ConfigError

    if name not in known_names:
        raise ConfigError(f"unknown operator {name!r}; expected {', '.join(known_names)}")


def _require_readiness(status: "ConsortiumStatus") -> None:
    if causes := [f"{p.name} ({p.state})" for p in status.operators if p.state != "ready"]:
        raise click.ClickException(f"not ready: {', '.join(causes)}")


def _require_stoppable(status: "ConsortiumStatus", name: str) -> None:
    reports = [probe.report for probe in status.operators if probe.report]
    _require_operator(name, sorted({member for report in reports for member in report.members}))
    is_stopped = any(p.name == name and p.state == "unreachable" for p in status.operators)
    if name not in status.health.stoppable_operators and (
        status.health.state == "down" or not is_stopped
    ):
        cause = "the other ready operators are not a majority"
        if any(problem.code == "upgrade_waits_for_jobs" for problem in status.health.problems):
            cause = f"the active jobs need its release and must end first, or {cause}"
        raise click.ClickException(f"it is not safe to stop {name}: {cause}")


def _require_health(status: "ConsortiumStatus") -> None:
    if (health := status.health).problems:
        error_type = _DegradedError if health.state == "degraded" else click.ClickException
        raise error_type(f"the consortium is {health.state}. {health.problems[0].cause}")


def _find_live_address(addresses: list[str]) -> str:
    """Return the first of addresses that completes a TLS handshake, or else the first."""
    import ssl

    from choiceledger.transport.addresses import parse_address

    for address in dict.fromkeys(addresses):
        with contextlib.suppress(OSError):
            ssl.get_server_certificate(parse_address(address), timeout=2)
            return address
    return addresses[0]


def _print_link(
    credentials: "Credentials", address: str, lifetime_hours: int, as_json: bool
) -> None:
    """The link's token is valid at every operator."""
    from choiceledger.api.monitoring_tokens import create_token
    from choiceledger.api.status import MONITORING_ROLES
    from choiceledger.api.times import format_time, read_wall_clock_ms

    if (role := credentials.identity.role) not in MONITORING_ROLES:
        raise click.ClickException(f"--link needs role {' or '.join(MONITORING_ROLES)}, not {role}")
    expires_at_ms = read_wall_clock_ms() + lifetime_hours * _HOUR_MS
    if expires_at_ms > (last_ms := int(credentials.expires_at.timestamp() * 1000)):
        expires_at_ms = last_ms
        print_progress(
            f"Warning: the link expires with your certificate, at {format_time(last_ms)}."
        )
    token = create_token(credentials, expires_at_ms)
    link = f"https://{address}/status#{token}"
    print_result({"link": link, "token": token, "expires_at_ms": expires_at_ms}, link, as_json)
