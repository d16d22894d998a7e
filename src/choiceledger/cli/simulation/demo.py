"""The demo command."""

from typing import TYPE_CHECKING

import click

from choiceledger.cli.interrupts import interrupt_on_termination
from choiceledger.cli.options import (
    json_option,
    nodes_per_process_option,
    print_progress,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.simulation.demo import DemoResult


@click.command("demo")
@click.option(
    "--preset", type=click.Choice(["town", "city", "metro"]), default="town", show_default=True
)
@click.option(
    "--seed", type=click.IntRange(min=0), default=0, show_default=True, help="Of the population."
)
@click.option(
    "--iterations",
    "iteration_count",
    type=click.IntRange(min=1),
    help="Run exactly this many steps.  [default: until done]",
)
@nodes_per_process_option
@json_option
@interrupt_on_termination()
def demo_command(
    preset: str, seed: int, iteration_count: int | None, nodes_per_process: int, as_json: bool
) -> None:
    """Fit a synthetic population on a temporary local cluster."""
    import msgspec

    from choiceledger.simulation.demo import run_demo

    result = run_demo(preset, seed, iteration_count, print_progress, nodes_per_process)
    document = {
        **msgspec.to_builtins(result.job),
        "truth": result.truth,
        "rms_standardized_error": result.compute_rms_standardized_error(),
        "audit": result.audit,
        "phase_seconds": result.phase_seconds,
    }
    print_result(document, _format_result(result), as_json)


def _format_result(result: "DemoResult") -> str:
    from choiceledger.client.reporting.tables import format_job

    audit = result.audit
    revocation_count = audit.effective_entry_counts.get("ResidentSigned", 0)
    lines = [format_job(result.job, result.truth), ""]
    if (error := result.compute_rms_standardized_error()) is not None:
        lines.append(
            f"Root mean square of (estimate - generating value) / standard error: {error:.2f}"
        )
    lines += [
        f"Audit verified: {audit.entry_count:,} entries, {audit.cohort_count:,} cohorts, "
        f"{audit.step_count:,} steps, {revocation_count:,} revocations",
        "Seconds: " + ", ".join(f"{name} {s:.1f}" for name, s in result.phase_seconds.items()),
    ]
    return "\n".join(lines)
