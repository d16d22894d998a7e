"""Reads and publishes the consortium's data dictionary."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from choiceledger.api import dictionary as api
from choiceledger.base.names import compute_name_key
from choiceledger.client.connection import Connection, create_anonymous_context
from choiceledger.client.reporting.formatting import format_table
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.transport import credentials

if TYPE_CHECKING:
    import pandas as pd

_RETRY_SECONDS = 20


def fetch_dictionary(
    connection: Connection, retry_seconds: float = _RETRY_SECONDS
) -> api.DictionaryDocument:
    return connection.request_document(
        "GET", api.DICTIONARY_PATH, api.DictionaryDocument, retry_seconds=retry_seconds
    )


def fetch_node_dictionary(directory: Path) -> api.DictionaryDocument:
    """Ask each operator in the credentials of the node in directory once, anonymously."""
    source = directory / credentials.CREDENTIALS_DIRECTORY_NAME
    profile = credentials.read_profile(source / credentials.PROFILE_FILE_NAME)
    ssl_context = create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME)
    with Connection(profile, ssl_context) as connection:
        return fetch_dictionary(connection, retry_seconds=0)


def fetch_columns(connection: Connection) -> api.ColumnsDocument:
    return connection.request_document(
        "GET", api.COLUMNS_PATH, api.ColumnsDocument, retry_seconds=_RETRY_SECONDS
    )


def publish_dictionary(connection: Connection, dictionary: Dictionary) -> int:
    """Replace the current dictionary unless it is equal, and return the resulting version."""
    publication = api.Publication(fetch_dictionary(connection).version, dictionary)
    return connection.request_document(
        "POST",
        api.PUBLICATION_PATH,
        api.DictionaryDocument,
        publication,
        retry_seconds=_RETRY_SECONDS,
    ).version


def describe_columns(document: api.ColumnsDocument) -> dict[str, Any]:
    """Return the version, the modes and the columns as built-in types, with every field."""
    modes = document.dictionary.modes if document.dictionary else ()
    return {
        "version": document.version,
        "modes": list(map(msgspec.structs.asdict, modes)),
        "columns": [
            {**msgspec.structs.asdict(column), "resident_share": share}
            | ({} if document.dictionary else {"type": None})
            for column, share in _list_columns(document)
        ],
    }


def create_column_table(document: api.ColumnsDocument) -> "pd.DataFrame":
    """Return one row per column. The labels of the choice column are the modes."""
    import pandas as pd

    fields = [*ColumnDefinition.__struct_fields__, "resident_share"]
    return pd.DataFrame(describe_columns(document)["columns"], columns=fields).set_index("name")


def format_columns(document: api.ColumnsDocument) -> str:
    if document.dictionary is None:
        rows = [[column.name, f"{share:.0%}"] for column, share in _list_columns(document)]
        table = format_table([["Column", "Residents"], *rows])
        return f"The consortium has no data dictionary. Its nodes have these columns:\n\n{table}"
    modes = [
        [mode.name, mode.availability or "always", mode.description]
        for mode in document.dictionary.modes
    ]
    columns = [
        [column.name, column.unit, _format_values(column), f"{share:.0%}", column.description]
        for column, share in _list_columns(document)
    ]
    sections = [
        f"Data dictionary, version {document.version}",
        format_table([["Mode", "Available", "Meaning"], *modes], 3) if modes else "",
        format_table([["Column", "Unit", "Values", "Residents", "Meaning"], *columns], 5),
    ]
    return "\n\n".join(filter(None, sections))


def _list_columns(document: api.ColumnsDocument) -> list[tuple[ColumnDefinition, float]]:
    shares, dictionary = document.resident_shares, document.dictionary
    columns = dictionary.columns if dictionary else map(ColumnDefinition, shares)
    return [(column, shares.get(compute_name_key(column.name), 0.0)) for column in columns]


def _format_values(column: ColumnDefinition) -> str:
    suffix = ", or missing" if column.optional or column.missing_values else ""
    return column.describe_values() + suffix + ("; one per resident" if column.per_resident else "")
