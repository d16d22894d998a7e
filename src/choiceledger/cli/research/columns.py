"""The columns command, which shows the data dictionary to a researcher."""

from pathlib import Path

import click

from choiceledger.cli.options import client_options, open_connection, print_result


@click.command("columns")
@client_options
def columns_command(config_path: Path | None, operator_name: str | None, as_json: bool) -> None:
    """List the modes and columns that models can use. This spends nothing."""
    from choiceledger.client.dictionary import describe_columns, fetch_columns, format_columns

    with open_connection(config_path, "researcher", operator_name) as connection:
        document = fetch_columns(connection)
    print_result(describe_columns(document), format_columns(document), as_json)
