"""`choiceledger status`: the state of the operators, data nodes and jobs."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import config_option, json_option, operator_option, print_result

if TYPE_CHECKING:
    from choiceledger.client.status import ConsortiumStatus, OperatorProbe


@click.command("status")
@click.argument("directory", required=False, type=click.Path(path_type=Path))
@config_option
@operator_option
@json_option
def status_command(
    directory: Path | None, config_path: Path | None, operator_name: str | None, as_json: bool
) -> None:
    """Show the operators, data nodes and jobs, with or without a majority.

    DIRECTORY, instead of --config, is any directory with credentials, such as an operator's.
    """
    import msgspec

    from choiceledger.api.status import MONITORING_ROLES
    from choiceledger.client.config import load_config
    from choiceledger.client.errors import ConfigError
    from choiceledger.client.status import fetch_status
    from choiceledger.transport.credentials import Credentials

    if directory is None:
        config = load_config(config_path)
        roles = [role for role in MONITORING_ROLES if role in config.directories]
        directory = config.get_directory(roles[0] if roles else None)
    credentials = Credentials.load(directory)
    addresses = {member.name: member.http_address for member in credentials.operators}
    if operator_name is not None:
        if operator_name not in addresses:
            raise ConfigError(
                f"unknown operator {operator_name!r}; expected {', '.join(addresses)}"
            )
        addresses = {operator_name: addresses[operator_name]}
    status = fetch_status(
        addresses,
        credentials.genesis_hash.hex(),
        credentials.create_client_context(),
        follows_membership=operator_name is None,
    )
    print_result(msgspec.to_builtins(status), _format_status(status), as_json)


def _format_status(status: "ConsortiumStatus") -> str:
    from choiceledger.client.tables import format_table

    if status.leader is None:
        lines = [
            "Leader:  none; nothing can be committed",
            f"Nodes:   {status.registered_node_count} registered; a leader tracks who is online",
        ]
    else:
        lines = [
            f"Leader:  {status.leader}",
            f"Nodes:   {status.ready_node_count} of {status.registered_node_count} online through "
            f"{status.relay_count} relays; {status.resident_count} residents enrolled",
        ]
    counts = [f"{count} {state}" for state, count in status.job_counts.items() if count]
    lines += [f"Jobs:    {', '.join(counts) or 'none'}", ""]
    header = ["OPERATOR", "ADDRESS", "ROLE", "TERM", "COMMITTED", "APPLIED", "DETAIL"]
    lines.append(format_table([header, *map(_format_operator, status.operators)], len(header)))
    if status.jobs:
        # repr escapes the control characters in a researcher's text.
        rows = [
            [
                job.job_id,
                job.name and repr(job.name),
                job.researcher,
                job.state,
                str(job.step),
                job.reason,
            ]
            for job in status.jobs
        ]
        header = ["JOB", "NAME", "RESEARCHER", "STATE", "STEP", "REASON"]
        lines += ["", format_table([header, *rows], len(header))]
    return "\n".join(lines)


def _format_operator(probe: "OperatorProbe") -> list[str]:
    report = probe.report
    if report is None:
        return [probe.name, probe.address, "unreachable", "", "", "", probe.error or ""]
    unreachable = sorted(report.members.keys() - {report.name, *report.reachable_operators})
    detail = report.recovery_detail
    if unreachable and not detail:
        detail = f"cannot reach {', '.join(unreachable)}"
    numbers = map(str, (report.term, report.commit_index, report.applied_index))
    return [probe.name, probe.address, report.role, *numbers, detail]
