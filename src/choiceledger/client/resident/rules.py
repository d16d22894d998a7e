"""Checks that a rule typed on the command line means what it appears to."""

import difflib
import re
from collections.abc import Mapping, Sequence

from choiceledger.client.errors import ConfigError
from choiceledger.client.resident import ResidentClient

_MAX_NAME_LENGTH = 200
_MISSPELLING_SIMILARITY = 0.8


def check_names(client: ResidentClient, names_by_field: Mapping[str, Sequence[str]]) -> list[str]:
    """Raise ConfigError for a name that can match no study, and return warnings for unknown ones.

    Without a published form the known names are incomplete, so only a near miss is an error.
    """
    choices = client.get_choices()
    warnings = []
    for field, names in names_by_field.items():
        known = [option.name.casefold() for option in getattr(choices, field) if option.is_listed]
        for name in names:
            if not 1 <= len(name) <= _MAX_NAME_LENGTH:
                raise ConfigError(
                    f"{field} must have 1 to {_MAX_NAME_LENGTH} characters each, not {len(name)}"
                )
            if name.casefold() in known:
                continue
            listed = ", ".join(map(repr, known)) or "none"
            message = f"{name!r} is not among the consortium's {field} ({listed})"
            if choices.form_version or any(
                difflib.get_close_matches(part.strip(), known, cutoff=_MISSPELLING_SIMILARITY)
                for part in re.split("[,;]", name.casefold())
            ):
                raise ConfigError(f"{message}; repeat the option to give several")
            warnings.append(message)
    return warnings
