"""`choiceledger dictionary`: draft, edit, publish and show the data dictionary."""

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import (
    FILE,
    client_options,
    json_option,
    open_connection,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.records import Dictionary

_file_argument = click.argument("path", metavar="FILE", type=FILE)


@click.group("dictionary")
def dictionary_command() -> None:
    """Draft, edit and publish the data dictionary."""


@dictionary_command.command("draft")
@click.argument("diary_paths", metavar="DIARY...", type=FILE, nargs=-1, required=True)
@click.option("--output", "output_path", type=FILE, default="dictionary.toml", show_default=True)
@click.option("--mapping", "mapping_path", type=FILE, help="Column names, mode labels and layout.")
@json_option
def draft_command(
    diary_paths: tuple[Path, ...], output_path: Path, mapping_path: Path | None, as_json: bool
) -> None:
    """Write a dictionary file from public or pilot diaries.

    The dictionary is public, so never draft it from residents' own diaries.
    """
    from choiceledger.dictionary.errors import DictionaryError
    from choiceledger.dictionary.files import format_dictionary
    from choiceledger.dictionary.naming import format_label
    from choiceledger.importer.errors import InputProblems
    from choiceledger.importer.settings import read_settings
    from choiceledger.importer.tables import profile_file
    from choiceledger.importer.validation.drafting import draft_dictionary
    from choiceledger.transport.files import write_file_atomically

    if output_path.exists():
        raise DictionaryError(f"{output_path} already exists; name another file with --output")
    settings = read_settings(mapping_path)
    profiles, problems = [], InputProblems()
    for path in diary_paths:
        with problems.collect_error(str(path)):
            profiles.append(profile_file(settings, path))
    problems.raise_errors()
    skipped_counts = sum((profile.skipped_counts for profile in profiles), Counter[str]())
    dictionary = draft_dictionary(profiles, settings.mapping.modes)
    write_file_atomically(output_path, format_dictionary(dictionary).encode(), 0o666)
    advice = "Add meanings and units, review ranges and codes, then publish it."
    choice = dictionary.find_column(dictionary.choice_column)
    if choice and choice.missing_values:
        codes = ", ".join(map(format_label, choice.missing_values))
        advice += f"\nChoices read as no answer: {codes}. If one is a mode, move it to [modes]."
    for cause, count in skipped_counts.items():
        advice += f"\nTrips skipped ({cause}): {count:,}"
    _print_summary(output_path, dictionary, advice, as_json, skipped_trips=dict(skipped_counts))


@dictionary_command.command("edit")
@_file_argument
@client_options
def edit_command(
    path: Path, config_path: Path | None, operator_name: str | None, as_json: bool
) -> None:
    """Open FILE in your editor, then check it. A new FILE starts as the published dictionary."""
    from choiceledger.dictionary.files import format_dictionary, read_dictionary
    from choiceledger.transport.files import write_file_atomically

    if not path.exists():
        _, published = _fetch_published(config_path, operator_name)
        write_file_atomically(path, format_dictionary(published).encode(), 0o666)
    click.edit(filename=str(path))
    _print_summary(path, read_dictionary(path), "It is valid; publish it to apply it.", as_json)


@dictionary_command.command("publish")
@_file_argument
@client_options
def publish_command(
    path: Path, config_path: Path | None, operator_name: str | None, as_json: bool
) -> None:
    """Commit FILE to the ledger, for all later imports and jobs. Needs an administrator."""
    from choiceledger.client.dictionary import publish_dictionary
    from choiceledger.dictionary.files import read_dictionary

    dictionary = read_dictionary(path)
    with open_connection(config_path, "administrator", operator_name) as connection:
        version = publish_dictionary(connection, dictionary)
    print_result({"version": version}, f"{path} is published as version {version}.", as_json)


@dictionary_command.command("show")
@client_options
def show_command(config_path: Path | None, operator_name: str | None, as_json: bool) -> None:
    """Print the published dictionary as a dictionary file."""
    from choiceledger.dictionary.files import format_dictionary

    version, dictionary = _fetch_published(config_path, operator_name)
    print_result(
        {"version": version, "dictionary": dictionary},
        f"# Version {version}\n{format_dictionary(dictionary)}".rstrip(),
        as_json,
    )


def _fetch_published(
    config_path: Path | None, operator_name: str | None
) -> tuple[int, "Dictionary"]:
    from choiceledger.client.dictionary import fetch_dictionary
    from choiceledger.dictionary.errors import DictionaryError

    with open_connection(config_path, None, operator_name) as connection:
        document = fetch_dictionary(connection)
    if document.dictionary is None:
        raise DictionaryError("no dictionary is published; run `choiceledger dictionary draft`")
    return document.version, document.dictionary


def _print_summary(
    path: Path, dictionary: "Dictionary", advice: str, as_json: bool, **fields: object
) -> None:
    mode_count, column_count = len(dictionary.modes), len(dictionary.columns)
    print_result(
        {"path": str(path), "mode_count": mode_count, "column_count": column_count, **fields},
        f"{path} has {mode_count} modes and {column_count} columns. {advice}",
        as_json,
    )
