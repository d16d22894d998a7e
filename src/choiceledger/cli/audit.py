"""`choiceledger audit`: export the ledger, and verify or inspect an export offline."""

import re
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import (
    FILE,
    client_options,
    config_option,
    json_option,
    open_connection,
    print_result,
    show_progress,
)

if TYPE_CHECKING:
    from choiceledger.ledger.audit.verifier import AuditReport

_file_argument = click.argument("file", type=FILE)
_genesis_option = click.option(
    "--genesis-hash",
    metavar="HEX",
    help="Accept only this ledger. Default: that of the client configuration, if there is one.",
)


@click.group("audit")
def audit_command() -> None:
    """Export the ledger, and verify or inspect an export offline."""


@audit_command.command("export")
@_file_argument
@client_options
def export_command(
    file: Path, config_path: Path | None, operator_name: str | None, as_json: bool
) -> None:
    """Write every committed entry to FILE. Needs an auditor's credentials."""
    from choiceledger.client.audit import export_ledger

    with (
        open_connection(config_path, "auditor", operator_name) as connection,
        show_progress("Exporting") as report_progress,
    ):
        head = export_ledger(connection, file, report_progress)
    byte_count = file.stat().st_size
    document = {"entry_count": head.index, "head_hash": head.hash.hex(), "byte_count": byte_count}
    text = f"Exported {head.index:,} entries ({byte_count:,} bytes) to {file}."
    print_result(document, text, as_json)


@audit_command.command("verify")
@_file_argument
@_genesis_option
@config_option
@json_option
def verify_command(
    file: Path, genesis_hash: str | None, config_path: Path | None, as_json: bool
) -> None:
    """Check FILE's hashes and signatures, and recompute every cohort, charge and step."""
    import msgspec

    from choiceledger.cli.member_audit import MemberAudits
    from choiceledger.ledger.audit.verifier import verify_export

    expected_hash = _get_expected_genesis_hash(genesis_hash, config_path)
    with file.open("rb") as export, show_progress("Verifying") as report_progress:
        members = MemberAudits()
        report = verify_export(export, expected_hash, report_progress, members.check_entry)
    document = {"verified": True, **msgspec.to_builtins(report)}
    document["member_decision_count"] = members.decision_count
    document["member_deviation_counts"] = dict(members.deviation_counts)
    warnings = [
        f"warning job {job_id}: no accepted move explains {count:,} of its members' points"
        for job_id, count in members.deviation_counts.items()
    ]
    print_result(document, "\n".join([_format_report(report), *warnings]), as_json)


@audit_command.command("queries")
@_file_argument
@click.option("--job", "job_id", required=True, metavar="JOB")
@click.option("--resident", "resident_id", metavar="ID", help="Add `included` for this resident.")
@click.option(
    "--node", "node_name", metavar="NAME", help="The resident's node, if ID is ambiguous."
)
@click.option("--all", "includes_all", is_flag=True, help="Add charged queries that gave no step.")
@_genesis_option
@config_option
@click.option("--json", is_flag=True, expose_value=False, help="The output is always JSON lines.")
def queries_command(
    file: Path,
    job_id: str,
    resident_id: str | None,
    node_name: str | None,
    includes_all: bool,
    genesis_hash: str | None,
    config_path: Path | None,
) -> None:
    """Verify FILE, and print one JSON line for each step of a job."""
    import msgspec

    from choiceledger.ledger.audit.query_history import list_queries
    from choiceledger.ledger.audit.verifier import Replay

    if re.fullmatch(r"[\w-]+\.\d+", job_id):
        raise click.UsageError(
            f"{job_id} is one model of a search; name the whole job, {job_id.partition('.')[0]}"
        )
    expected_hash = _get_expected_genesis_hash(genesis_hash, config_path)
    with file.open("rb") as export, show_progress("Verifying") as report_progress:
        replay = Replay(export, expected_hash)
        records = list_queries(replay, job_id, resident_id, node_name, report_progress)
    for record in records:
        if includes_all or record.step is not None:
            click.echo(msgspec.json.encode(record).decode())


def _get_expected_genesis_hash(text: str | None, config_path: Path | None) -> bytes | None:
    if text is not None:
        if not re.fullmatch("[0-9a-fA-F]{64}", text):
            raise click.ClickException(f"--genesis-hash {text!r} is not 64 hexadecimal digits")
        return bytes.fromhex(text)
    if config_path is None:
        return None
    from choiceledger.client.audit import read_genesis_hash
    from choiceledger.client.config import load_config

    return read_genesis_hash(load_config(config_path))


def _format_report(report: "AuditReport") -> str:
    pinning = "as expected" if report.is_genesis_pinned else "not checked: pass --genesis-hash"
    lines = [
        f"Verified {report.entry_count:,} entries: {report.node_count:,} nodes, "
        f"{report.resident_count:,} residents, {report.cohort_count:,} cohorts, "
        f"{report.step_count:,} steps.",
        f"genesis {report.genesis_hash} ({pinning})",
        f"head    {report.head_hash} (signed by {report.signed_by})",
    ]
    if report.vouch_count:
        lines.append(f"vouches {report.vouch_count} (committed entries may have been lost at each)")
    if report.step_count:
        lines.append(
            f"sums    {report.checked_step_count:,} of {report.step_count:,} steps have checksums, "
            f"all valid; {report.corrupt_entry_count:,} corrupt entries took no effect"
        )
    if replacements := report.link_replacements:
        lines.append(f"links   {len(replacements):,} replaced by hosts, which --json lists")
    lines += [
        f"warning {each.node} replaced the link of {each.resident_id!r} at entry "
        f"{each.commit_index}, and the withdrawn consent was renewed at entry {each.renewal_index}"
        for each in replacements
        if each.renewal_index
    ]
    lines += [
        f"faults  {fault.name}: {fault.fault_count:,}; the latest: {fault.cause}"
        for fault in report.faults
    ]
    lines += [
        f"job {job.job_id} of {job.researcher} for {job.purpose!r}: {job.state} at step "
        f"{job.step}, epsilon {job.epsilon_spent:.4g}, {job.refused_count:,} refused"
        for job in report.jobs
    ]
    return "\n".join(lines)
