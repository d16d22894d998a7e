"""Time `audit export` and `audit verify` on a cluster that has run its jobs.

python benchmarks/audit_replay.py CLUSTER/client.toml
"""

import resource
import tempfile
import time
from pathlib import Path

import click

from choiceledger.client.audit import export_ledger
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.ledger.audit import verify_export
from choiceledger.transport.identity import Role


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(path_type=Path))
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def main(config_path: Path, repeat_count: int) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        Connection.from_config(load_config(config_path), Role.AUDITOR) as connection,
    ):
        path = Path(directory) / "ledger.export"
        for _ in range(repeat_count):
            started_at = time.perf_counter()
            export_ledger(connection, path)
            exported_at = time.perf_counter()
            with path.open("rb") as file:
                report = verify_export(file, connection.genesis_hash)
            click.echo(
                f"{report.resident_count:,} residents, {report.step_count:,} steps, "
                f"{path.stat().st_size / 1e6:.1f} MB: export {exported_at - started_at:.2f} s, "
                f"verify {time.perf_counter() - exported_at:.2f} s"
            )
    click.echo(f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")


if __name__ == "__main__":
    main()
