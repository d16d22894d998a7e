"""Finds the families by their modules, so that a new family changes no other file."""

import importlib
import inspect
import pkgutil
from collections.abc import Mapping, Sequence

from choiceledger.model import families
from choiceledger.model.errors import ModelError
from choiceledger.model.families.interface import LOGIT, ModelFamily
from choiceledger.model.structure import Alternative


def list_families() -> list[type[ModelFamily]]:
    """Return the subclasses in this package that have a key."""
    names = (f"{families.__name__}.{x.name}" for x in pkgutil.iter_modules(families.__path__))
    return [
        item
        for name in names
        for _, item in inspect.getmembers(importlib.import_module(name), inspect.isclass)
        if issubclass(item, ModelFamily) and item.key and item.__module__ == name
    ]


def read_family(document: Mapping[str, object], alternatives: Sequence[Alternative]) -> ModelFamily:
    """Return the family that a model file describes, without its latent classes."""
    types = (item for item in list_families() if item.key in document)
    found = [*filter(None, (x.read_table(document[x.key], alternatives) for x in types))]
    if len(found) > 1:
        raise ModelError(f"a model cannot have both {found[0].key!r} and {found[1].key!r}")
    return found[0] if found else LOGIT
