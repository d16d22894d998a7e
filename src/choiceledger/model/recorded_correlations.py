"""Keeps the meaning of estimates that a job of ledger format 3 recorded for a correlated model.

In that format an unlisted pair had a partial correlation of 0, and not an ordinary one.
"""

import tomllib

import tomli_w

from choiceledger.model.specification import parse_model


def list_implied_pairs(model_text: str) -> str:
    """Return model_text, with a fixed partial correlation of 0 wherever the two meanings differ."""
    if "correlation" not in model_text:
        return model_text
    document = tomllib.loads(model_text.removeprefix("\ufeff"))
    pairs: dict[str, set[str]] = {}
    is_changed = False
    for coefficient in parse_model(model_text).random_coefficients:
        listed = {name for name, _ in coefficient.correlations}
        table = document["parameters"][coefficient.name]
        for name, partners in pairs.items():
            if name not in listed and partners & listed:
                settings = table.get("correlation", [])
                if not isinstance(settings, dict):
                    settings = {other: {} for other in settings}
                table["correlation"] = settings | {name: {"fixed": 0.0}}
                listed.add(name)
                is_changed = True
        pairs[coefficient.name] = listed
    return tomli_w.dumps(document) if is_changed else model_text
