"""A job's progress on standard error: a bar on a terminal, and occasional lines elsewhere."""

import contextlib
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn

from choiceledger.api.jobs import JobStatus

# Receives the latest status, or None while no operator can confirm a read.
ProgressCallback = Callable[[JobStatus | None], None]


def describe_progress(job: JobStatus | None) -> str:
    if job is None:
        return "paused: no majority of the operators is reachable"
    if job.state != "running":
        return f"{job.state}: {job.reason}" if job.reason else f"{job.state} at step {job.step}"
    if job.step == 0:
        return "waiting for the first step"
    return f"step {job.step}, {job.cohort_size:,} residents, epsilon {job.epsilon_spent:.3g}"


@contextlib.contextmanager
def display_progress(job_id: str) -> Iterator[ProgressCallback]:
    console = Console(stderr=True)
    is_live = console.is_terminal or console.is_jupyter
    bar = Progress(
        TextColumn(f"job {job_id}", markup=False),
        BarColumn(bar_width=20),
        TaskProgressColumn(),
        TimeElapsedColumn(),
        TextColumn("{task.description}", markup=False),
        console=console,
        redirect_stdout=False,
    )
    task_id = bar.add_task("", total=1.0)
    printed_phase: object = ()

    def report_progress(job: JobStatus | None) -> None:
        nonlocal printed_phase
        description = describe_progress(job)
        bar.update(task_id, completed=job.progress if job else None, description=description)
        phase = job and (job.state, job.reason, int(10 * job.progress))
        if not is_live and phase != printed_phase:
            printed_phase = phase
            percentage = f"{bar.tasks[0].percentage:3.0f}%"
            console.out(f"job {job_id} {percentage} {description}", highlight=False)

    with bar if is_live else contextlib.nullcontext():
        yield report_progress
