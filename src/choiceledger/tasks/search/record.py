"""The record of the task `search`."""

import zlib
from collections.abc import Set
from typing import Self

import msgspec
from msgspec.structs import replace

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.models import list_column_labels, resolve_model
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tasks import Task, check_task_size
from choiceledger.estimation.task import FitTask
from choiceledger.model.errors import ModelError
from choiceledger.model.specification import parse_model
from choiceledger.tasks.search.catalog import expand_files
from choiceledger.tasks.search.unions import group_models

# A node holds one copy of its trips' attributes for each union.
MAX_UNION_COUNT = 32


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One model of a search. It is a restriction of the union at union_index."""

    name: str
    options: dict[str, str]
    model_text: str
    parameter_names: tuple[str, ...]
    union_index: int


class SearchTask(Task, frozen=True, tag="search", omit_defaults=True):
    """Fit and rank models.

    Attributes:
        files: by name, the model files and catalogs. `resolve` replaces them by the other fields.
        precision: as in `FitTask`, for every member.
        unions: the models that nodes evaluate.
        compressed_members: the task goes to every node, and its members' texts are nearly equal.
    """

    files: dict[str, str] = {}
    precision: float | None = None
    unions: tuple[FitTask, ...] = ()
    compressed_members: bytes = b""

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        if not (variants := expand_files(self.files)):
            raise ModelError("a search needs at least one model")
        texts, names, samples = [], [], []
        for variant in variants:
            try:
                names.append(parse_model(variant.model_text, limits_size=True).parameter_names)
                texts.append(resolve_model(variant.model_text, dictionary))
                samples.append(_describe_sample(texts[-1]))
            except ModelError as error:
                options = ", ".join(map("=".join, variant.options.items()))
                raise ModelError(f"{variant.name}{options and f' ({options})'}: {error}") from None
            for key in (key for key, value in samples[0].items() if samples[-1][key] != value):
                raise ModelError(
                    f"{variants[0].name} and {variant.name} differ in their {key}, so their "
                    "likelihoods are not comparable; search them separately"
                )
        unions = group_models(texts, list_column_labels(dictionary))
        if len(unions) > MAX_UNION_COUNT:
            raise ModelError(
                f"the models need {len(unions)} base fits, above the limit of {MAX_UNION_COUNT}; "
                "use fewer options that change distributions, nests or nonlinear terms"
            )
        fits, union_indices = [], dict[int, int]()
        for index, union in enumerate(unions):
            union_indices |= dict.fromkeys(union.member_indices, index)
            try:
                fits.append(FitTask(union.model_text).resolve(dictionary, narrowed_columns))
            except ModelError as error:
                raise ModelError(f"{variants[union.member_indices[0]].name}: {error}") from None
        members = [
            Member(variant.name, variant.options, text, names[index], union_indices[index])
            for index, (variant, text) in enumerate(zip(variants, texts, strict=True))
        ]
        compressed = zlib.compress(msgspec.msgpack.encode(members))
        task = replace(self, files={}, unions=tuple(fits), compressed_members=compressed)
        check_task_size(task)
        return task

    def list_model_texts(self) -> list[str]:
        return [union.model_text for union in self.unions]

    def list_members(self) -> list[Member]:
        return msgspec.msgpack.decode(zlib.decompress(self.compressed_members), type=list[Member])

    def create_member_task(self, member: Member) -> FitTask:
        return replace(self.unions[member.union_index], model_text=member.model_text)


def _describe_sample(model_text: str) -> dict[str, object]:
    """Return what two models must share for their likelihoods to be of the same choices."""
    model = parse_model(model_text)
    return {
        "choice column": compute_name_key(model.choice_column),
        "filter": model.filter,
        "weight": (compute_name_key(model.weight_column or ""), model.max_weight),
        "alternatives": {compute_name_key(item.name): item.code for item in model.alternatives},
    }
