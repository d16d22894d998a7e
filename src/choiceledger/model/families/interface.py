"""`ModelFamily`: what fits, `pooled` and the analyses know of a model beyond its utilities.

docs/families.md explains how to add one.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, ClassVar, Literal

from choiceledger.model.families.graph import Apply, Operand

if TYPE_CHECKING:
    from choiceledger.model.defaults import Defaults
    from choiceledger.model.families.latent_class import LatentClasses
    from choiceledger.model.structure import Alternative, Model, Nest

# How coefficients vary between residents. Unless it is "none", a diary's trips share one draw.
Mixing = Literal["none", "normal", "discrete"]
# The indexes of some alternatives.
Group = frozenset[int]


@dataclass(frozen=True)
class ModelFamily:
    """The multinomial logit. Another family overrides what differs.

    The formulas take `apply`, so that they serve arrays and the values of a `Graph` alike. They
    must not branch on an operand, and must stay finite for an unavailable alternative's utility of
    UNAVAILABLE_UTILITY, and for a parameter that a probe has taken slightly beyond its bound.
    """

    name: ClassVar[str] = "multinomial logit"
    # The model file's table that selects the family.
    key: ClassVar[str] = ""

    @classmethod
    def read_table(
        cls, value: object, alternatives: "Sequence[Alternative]"
    ) -> "ModelFamily | None":
        """Return the family that the table at key describes, or None if it describes another."""
        return None

    def list_defaults(self) -> "Mapping[str, Defaults]":
        """Return the kind, start and bounds of each coefficient that the family itself reads."""
        return {}

    def list_groups(self, alternative_count: int) -> list[Group]:
        """Return the keys of `compute_group_terms`, with that of all alternatives last."""
        indexes = range(alternative_count)
        return [*(frozenset([index]) for index in indexes), frozenset(indexes)]

    def compute_group_terms(
        self, apply: Apply, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
    ) -> dict[Group, Operand]:
        """Return a term for each group. The last is the logsum of the whole choice.

        An alternative's log-probability is the sum of its other groups' terms, minus that logsum.
        """
        terms = [*utilities, compute_logsum(apply, utilities)]
        return dict(zip(self.list_groups(len(utilities)), terms, strict=True))

    def compute_log_probabilities(
        self, apply: Apply, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
    ) -> tuple[list[Operand], Operand]:
        """Return the alternatives' log-probabilities, and the logsum of the whole choice."""
        terms = self.compute_group_terms(apply, utilities, coefficients)
        _, logsum = terms.popitem()
        return [
            sum((term for group, term in terms.items() if index in group), -logsum)
            for index in range(len(utilities))
        ], logsum

    def list_identified_models(self, model: "Model") -> "list[Model]":
        """Return the models without classes that must each be identified, if model is to be."""
        return [model]

    def get_nests(self) -> "tuple[Nest, ...]":
        """Return the outermost nests, if the family is a tree of them."""
        return ()

    def get_classes(self) -> "LatentClasses | None":
        """Return the discrete mixing distribution, if the family has one."""
        return None


LOGIT = ModelFamily()


def compute_logsum(apply: Apply, values: Sequence[Operand]) -> Operand:
    return apply("logaddexp", *values)
