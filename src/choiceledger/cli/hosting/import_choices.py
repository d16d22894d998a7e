"""Prints the command for each meaning that the files of a refused import may have."""

import itertools
import shlex
from collections.abc import Sequence
from pathlib import Path

from choiceledger.importer.errors import AmbiguousTripsError
from choiceledger.importer.merging.batches import (
    compute_batch_key,
    derive_batch_name,
    find_batch_of_file,
)
from choiceledger.node.store.store_file import DEFAULT_BATCH, StoredBatch

_ADVICE = (
    "With --batch NAME, an import replaces the earlier one of that name and adds to all others, "
    "so this question does not arise."
)


def format_ambiguity(
    error: AmbiguousTripsError,
    arguments: Sequence[str],
    paths: Sequence[Path],
    batches: Sequence[StoredBatch],
    is_batched: bool,
) -> str:
    """arguments are those of the command, and batches the stored ones that it would keep."""
    start = arguments.index("import") + 1 if "import" in arguments else len(arguments)
    head, tail = arguments[:start], arguments[start:]
    used_keys = {compute_batch_key(batch.name) for batch in batches}
    commands = {}
    # A file that a batch already has must not become another batch.
    new_paths = [path for path in paths if not find_batch_of_file(path, batches)]
    new_tail = [each for each in tail if Path(each) in new_paths or Path(each) not in paths]
    for key, meaning in error.meanings.items():
        if key != "batch_per_file":
            commands[meaning] = [f"--{key}", *tail]
        elif len(new_paths) == 1 and not is_batched:
            commands[meaning] = ["--batch", _create_batch_name(new_paths[0], used_keys), *new_tail]
        elif new_paths and not is_batched and used_keys.isdisjoint(_list_batch_keys(new_paths)):
            commands[meaning] = ["--batch-per-file", *new_tail]
    if error.batch_name not in (None, DEFAULT_BATCH) and not is_batched:
        meaning = f"the files that you name hold all current trips of the batch {error.batch_name}"
        commands[meaning] = ["--batch", str(error.batch_name), *tail]
    if error.batch_name is not None:
        meaning = (
            "the files that you name hold all current trips, so that every stored trip may be "
            "discarded"
        )
        commands[meaning] = ["--replace", *tail]
    lines = [error.finding, "Nothing was changed."]
    if len(paths) > 1:
        lines.append(
            "Each command below applies to all of its files. If their meanings differ, "
            "import them one at a time. Leave out a file that another one replaces, and give "
            "each file that numbers its trips anew its own batch."
        )
    for meaning, options in commands.items():
        lines += [f"If {meaning}:", f"  {shlex.join(['choiceledger', *head, *options])}"]
    return "\n".join(lines if is_batched else [*lines, _ADVICE])


def _list_batch_keys(paths: Sequence[Path]) -> list[str]:
    return [compute_batch_key(derive_batch_name(path)) for path in paths]


def _create_batch_name(path: Path, used_keys: set[str]) -> str:
    """Return a name that replaces no batch, even if each export has the same file name."""
    stem = derive_batch_name(path).lstrip("- ")[:100] or "batch"
    names = itertools.chain([stem], (f"{stem}-{number}" for number in itertools.count(2)))
    return next(name for name in names if compute_batch_key(name) not in used_keys)
