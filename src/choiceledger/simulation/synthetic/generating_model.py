"""A mixed logit with known coefficients: its model file, its true values and its choices.

Choices are simulated without the model parser or the likelihood kernels, so a fit that recovers
the true values checks both.
"""

import json
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

CHOICE_COLUMN = "choice"

Columns = dict[str, NDArray[np.float64]]
# Draws every explanatory column, given the number of trips of each resident.
ColumnSampler = Callable[[np.random.Generator, NDArray[np.int64]], Columns]


@dataclass(frozen=True)
class Coefficient:
    """location and scale describe the underlying normal. No distribution means not random."""

    location: float
    scale: float = 0.0
    distribution: Literal["normal", "lognormal", "negative_lognormal"] | None = None

    def draw_values(
        self,
        generator: np.random.Generator,
        count: int,
        deviations: NDArray[np.float64] | None = None,
    ) -> NDArray[np.float64]:
        """deviations, if given, replace the standard normal draws."""
        if deviations is None:
            deviations = generator.standard_normal(count)
        latent = self.location + self.scale * deviations
        if self.distribution == "lognormal":
            return np.exp(latent)
        return -np.exp(latent) if self.distribution == "negative_lognormal" else latent


@dataclass(frozen=True)
class Term:
    """coefficient * column / divisor, or the coefficient alone if column is None.

    With a label, the column counts as 1 where it holds that label and as 0 elsewhere.
    """

    coefficient: str
    column: str | None = None
    divisor: int = 1
    label: str | None = None

    def format_expression(self) -> str:
        if self.column is None:
            return self.coefficient
        factor = self.column if self.label is None else f"({self.column} == {self.label!r})"
        product = f"{self.coefficient} * {factor}"
        return product if self.divisor == 1 else f"{product} / {self.divisor}"


@dataclass(frozen=True)
class Alternative:
    name: str
    terms: tuple[Term, ...]
    availability_column: str | None = None


@dataclass(frozen=True)
class GeneratingModel:
    """labels holds, for each drawn text column, the labels that its values index.

    nests maps a nest's name to its alternatives. Its parameter is the coefficient theta_NAME.
    """

    coefficients: Mapping[str, Coefficient] = field(hash=False)
    alternatives: tuple[Alternative, ...]
    draw_columns: ColumnSampler
    labels: Mapping[str, tuple[str, ...]] = field(default_factory=dict, hash=False)
    nests: Mapping[str, tuple[str, ...]] = field(default_factory=dict, hash=False)

    def format_model_text(self) -> str:
        """Return the model file. It has no starting values, which would give the answer away."""
        lines = [f'choice = "{CHOICE_COLUMN}"', "", "[parameters]"]
        for name, coefficient in self.coefficients.items():
            distribution = coefficient.distribution
            options = f'{{ distribution = "{distribution}" }}' if distribution else "{}"
            lines.append(f"{name} = {options}")
        for alternative in self.alternatives:
            lines += ["", f"[alternatives.{alternative.name}]"]
            if alternative.availability_column:
                lines.append(f'available = "{alternative.availability_column}"')
            utility = " + ".join(term.format_expression() for term in alternative.terms)
            lines.append(f'utility = "{utility}"')
        for name, members in self.nests.items():
            lines += ["", f"[nests.{name}]", f'parameter = "theta_{name}"']
            lines.append(f"alternatives = {json.dumps(members)}")
        return "\n".join(lines) + "\n"

    def get_true_values(self) -> dict[str, float]:
        """Return the generating values by reported parameter name."""
        values = {}
        for name, coefficient in self.coefficients.items():
            if coefficient.distribution is None:
                values[name] = coefficient.location
                continue
            is_normal = coefficient.distribution == "normal"
            values[f"{name}.mean" if is_normal else f"{name}.mu"] = coefficient.location
            values[f"{name}.sd" if is_normal else f"{name}.sigma"] = coefficient.scale
        return values

    def simulate_trips(
        self,
        generator: np.random.Generator,
        trip_counts: NDArray[np.int64],
        deviations: Columns | None = None,
    ) -> Columns:
        """Return the columns of every resident's trips; the choice indexes `alternatives`.

        deviations holds each resident's standardized value of some of the random coefficients.
        """
        columns = self.draw_columns(generator, trip_counts)
        utilities = self.simulate_utilities(generator, trip_counts, columns, deviations)
        return {CHOICE_COLUMN: utilities.argmax(axis=0).astype(np.float64), **columns}

    def simulate_utilities(
        self,
        generator: np.random.Generator,
        trip_counts: NDArray[np.int64],
        columns: Columns,
        deviations: Columns | None = None,
    ) -> NDArray[np.float64]:
        """Return shape (alternative_count, trip_count), with the random terms included."""
        count, deviations = len(trip_counts), deviations or {}
        values: dict[str, float | NDArray[np.float64]] = {
            name: np.repeat(
                coefficient.draw_values(generator, count, deviations.get(name)), trip_counts
            )
            if coefficient.distribution
            else coefficient.location
            for name, coefficient in self.coefficients.items()
        }
        utilities = generator.gumbel(size=(len(self.alternatives), int(trip_counts.sum())))
        for name, members in self.nests.items():
            theta = self.coefficients[f"theta_{name}"].location
            rows = np.array([alternative.name in members for alternative in self.alternatives])
            shared_terms = _draw_nest_terms(generator, theta, utilities.shape[1])
            utilities[rows] = theta * utilities[rows] + shared_terms
        for utility, alternative in zip(utilities, self.alternatives, strict=True):
            for term in alternative.terms:
                factor = 1.0 if term.column is None else columns[term.column]
                if term.column and term.label:
                    factor = 1.0 * (factor == self.labels[term.column].index(term.label))
                utility += values[term.coefficient] / term.divisor * factor
            if alternative.availability_column:
                utility[columns[alternative.availability_column] == 0] = -np.inf
        return utilities


def _draw_nest_terms(
    generator: np.random.Generator, theta: float, count: int
) -> NDArray[np.float64]:
    """Draw theta times the logarithm of a positive stable variable (Kanter 1975).

    Adding theta times a Gumbel variable to it gives a standard Gumbel variable (Cardell 1997).
    """
    angles = np.pi * (1 - generator.random(count))
    ratios = np.sin((1 - theta) * angles) / generator.exponential(size=count)
    terms = np.sin(theta * angles) ** theta * ratios ** (1 - theta) / np.sin(angles)
    return np.asarray(np.log(terms))
