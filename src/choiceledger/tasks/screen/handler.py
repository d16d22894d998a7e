"""The task `screen`: a score test and a one-step estimate for each of several candidate terms."""

import dataclasses
import itertools
import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood import create_likelihood, uses_tuned_kernel
from choiceledger.likelihood.generic.differences import compute_central_differences
from choiceledger.model.checks.identification import check_identification
from choiceledger.model.data.design import build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import Expression
from choiceledger.model.specification import ModelError, check_choice_is_unread
from choiceledger.model.structure import Coefficient, Model, Parameter
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT, Estimate, JobContext
from choiceledger.queries.results import Estimand, ResultRow, ResultTable
from choiceledger.tasks.common import norms, rows
from choiceledger.tasks.common.minimum_count import COUNT_STAGE, confirm_count
from choiceledger.tasks.common.models import (
    ModelAnalysis,
    merge_column_names,
    parse_mode_expressions,
    select_columns,
    select_terms,
)
from choiceledger.tasks.common.population_changes import widen_row
from choiceledger.tasks.handlers import (
    Answer,
    BlockSource,
    Query,
    QuerySequence,
    Rows,
    TaskKind,
    run_group,
)
from choiceledger.tasks.screen.base_scores import NORM_BLOCK_NAME, SCORE_BLOCK_NAME
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.screen.score_tests import (
    HESSIAN_STAGE,
    NO_MAXIMUM_NOTE,
    SCALE_STAGE,
    ScoreTests,
)
from choiceledger.tasks.screen.trip_scores import TripScores

MAX_TERM_COUNT = 20

_OMISSION_STAGE, _OMISSION_BUDGET_FRACTION = "omissions", 0.04
# A resident's Hessian with more entries is recomputed in each query. The limit must not depend on
# the node's size, or its calibration sample would do less work than its diaries.
_MAX_CACHED_ENTRY_COUNT = 2**12
# The fraction of a probe over which a family without derivatives is differenced.
_DIFFERENCE_STEP = 1e-3


class Screening(ModelAnalysis):
    """Each term is tested on the trips that the model can use with that term alone.

    The terms that leave out no measurable number of trips are tested together, and each other one
    in queries of its own.
    """

    def __init__(self, task: ScreeningTask) -> None:
        super().__init__(task.fits[0])
        if not 1 <= len(task.terms) <= MAX_TERM_COUNT:
            raise ModelError(f"a job screens 1 to {MAX_TERM_COUNT} terms, not {len(task.terms)}")
        if not self.covariance_root.any(axis=1).all():
            raise ModelError(
                "the fit lacks a standard error, so no term can be screened against it"
            )
        self._terms = {
            name: _parse_term(self.model, name, item) for name, item in task.terms.items()
        }
        self.term_names = tuple(task.terms)
        for name in self.term_names:
            # Candidates may duplicate each other, since each is tested alone.
            check_identification(self.extend_model([name]))
        check_choice_is_unread(self.extend_model(self.term_names))
        self.column_names = merge_column_names(self.extend_model(self.term_names).column_names)

    def extend_model(self, term_names: Sequence[str]) -> Model:
        """Return the fit's model with the named candidates appended, at a value of 0."""
        model = self.model
        for name in term_names:
            model = _add_term(model, name, self._terms[name])
        return model

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        blocks = tuple(Block(f"omitted {name}", 1, 0.5) for name in self.term_names)
        answer = yield Query(_OMISSION_STAGE, _OMISSION_BUDGET_FRACTION, blocks)
        shares = {
            name: norms.detect_fraction(release, answer.cohort_size)
            for name, release in zip(self.term_names, answer.releases.values(), strict=True)
        }
        groups = [[name] for name, share in shares.items() if share]
        groups += filter(None, [[name for name, share in shares.items() if not share]])
        estimands: dict[str, Estimand] = {}
        tested: dict[str, tuple[ResultRow, float, Answer]] = {}
        remaining_count = len(self.term_names)
        notes = dict.fromkeys(self.term_names, rows.TOO_NOISY_NOTE)
        for names in groups:
            share = len(names) / remaining_count
            remaining_count -= len(names)
            if shares[names[0]] and not (yield from confirm_count(f"usable {names[0]}", share)):
                notes[names[0]] = rows.WITHHELD_NOTE
                continue
            tests = ScoreTests(self.model, self.parameter_values, self.covariance_root, names)
            sequence = tests.run_queries(context.resident_count)
            indexes = [float(self.term_names.index(name)) for name in names]
            group, answer = yield from run_group(sequence, {"terms": indexes}, share)
            estimands |= tests.estimands
            tested |= {x: (row, tests.active_fractions[x], answer) for x, row in group.items()}
        table_rows = tuple(
            widen_row(*tested[name], answer)
            if name in tested
            else ResultRow(name, (name,), None, note=notes[name])
            for name in self.term_names
        )
        warnings = [
            f"about {share:.1%} of the residents have trips on which {name} has no value; its "
            "test leaves these trips out, as a refit would"
            for name, share in shares.items()
            if share
        ]
        warnings += [
            f"{row.name} has no result: {row.note}; fit the model with it instead"
            for row in table_rows
            if row.note == NO_MAXIMUM_NOTE
        ]
        table = ResultTable("Candidate terms", ("term",), table_rows, estimands)
        return rows.create_estimate([table], answer, warnings)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        diaries = select_columns(diaries, self.column_names)
        shared_source = _ScreeningSource(
            self, self.term_names, self.parameter_values, diaries, generator
        )
        is_usable, omissions = build_design(self.model, diaries, np.float32).is_usable, {}
        for name in self.term_names:
            design = build_design(select_terms(self.extend_model([name]), [name]), diaries)
            counts = diaries.sum_by_resident(is_usable & ~design.is_usable)
            omissions[f"omitted {name}"] = np.sign(counts) - 0.5
            counts = diaries.sum_by_resident(is_usable & design.is_usable)
            omissions[f"usable {name}"] = np.sign(counts) - 0.5

        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            if query.stage in (_OMISSION_STAGE, COUNT_STAGE):
                return {name: flags[rows] for name, flags in omissions.items()}
            names = tuple(self.term_names[int(index)] for index in query.arguments["terms"])
            values = tuple(query.arguments["values"])
            if names == self.term_names and values == tuple(self.parameter_values):
                return shared_source(query, rows)
            source = _ScreeningSource(
                self, names, values, diaries.select_residents(rows), generator
            )
            return source(query, np.arange(len(rows)))

        return compute_blocks


class _ScreeningSource:
    """Expands each log-likelihood in one basis. A query's probes combine its columns."""

    def __init__(
        self,
        analysis: Screening,
        term_names: Sequence[str],
        values: Sequence[float],
        diaries: Diaries,
        generator: np.random.Generator,
    ) -> None:
        self._model = model = analysis.extend_model(term_names)
        self._diaries, self._generator = diaries, generator
        self._evaluator = create_likelihood(model, diaries, generator)
        self._values = np.pad(values, (0, len(term_names)))
        design, terms = build_design(model, diaries, np.float32), build_terms(model)
        variances = design.compute_attribute_variances(terms)
        self._variances = variances[:, list(map(terms.coefficient_names.index, term_names))]
        root = analysis.covariance_root * math.sqrt(max(analysis.cohort_size, 1))
        self._basis = np.pad(root, (0, len(term_names)))
        self._basis[root.shape[0] :, root.shape[1] :] = np.eye(len(term_names))
        is_cached = uses_tuned_kernel(model) and self._basis.size <= _MAX_CACHED_ENTRY_COUNT
        all_rows = np.arange(diaries.resident_count)
        self._cache = self._expand_log_likelihoods(all_rows) if is_cached else None

    def __call__(self, query: Query, rows: Rows) -> dict[str, FloatArray]:
        probes = np.reshape(query.arguments["probes"], (len(self._values), -1)).T
        scores, hessians = self._differentiate(probes, rows)
        diagonals = np.diagonal(hessians, axis1=1, axis2=2)
        if query.stage == SCALE_STAGE:
            variances = self._evaluator.weights[rows, np.newaxis] * self._variances[rows]
            columns = np.abs(diagonals.mean(axis=1)), *variances.T
            return {block.name: item for block, item in zip(query.blocks, columns, strict=True)}
        names = dict.fromkeys(filter(None, (item.name.partition(" ")[2] for item in query.blocks)))
        size = len(probes) - len(names)
        base_scores, scores, information = scores[:, :size], scores[:, size:], diagonals[:, size:]
        parts = {
            "squares": np.square(scores),
            "hessian": np.dstack([hessians[:, size:, :size], information]),
        }
        blocks = {}
        if query.stage == HESSIAN_STAGE:
            blocks["hessian"] = hessians[:, *np.tril_indices(size)]
            blocks[SCORE_BLOCK_NAME] = base_scores
            blocks[NORM_BLOCK_NAME] = norms.compute_norms(base_scores)
        else:
            cubes = self._select_trips(rows).sum_cubes(_DIFFERENCE_STEP * probes[size:])
            parts |= {"scores": scores, "score_norms": np.abs(scores), "information": information}
            parts["cubes"] = cubes / _DIFFERENCE_STEP**3
        for index, name in enumerate(names):
            blocks |= {f"{part} {name}": values[:, index] for part, values in parts.items()}
        return blocks

    def _select_trips(self, rows: Rows) -> TripScores:
        diaries = self._diaries.select_residents(rows)
        return TripScores(self._model, self._values, diaries, self._generator)

    def _differentiate(self, probes: FloatArray, rows: Rows) -> tuple[FloatArray, FloatArray]:
        """Return the weighted scores and negative Hessians along probes."""
        if uses_tuned_kernel(self._model):
            scores, hessians = self._transform_expansion(probes, rows)
        elif self._model.mixing != "none":
            scores, hessians = self._compute_differences(probes, rows)
        else:
            # Fisher's information has the Hessian's mean, without the terms in a nonlinear
            # utility's second derivatives, which are large and cancel.
            steps = _DIFFERENCE_STEP * probes
            scores, information = self._select_trips(rows).sum_information(steps)
            return scores / _DIFFERENCE_STEP, information / _DIFFERENCE_STEP**2
        weights = self._evaluator.weights[rows, np.newaxis]
        return weights * scores, weights[..., np.newaxis] * hessians

    def _compute_differences(self, probes: FloatArray, rows: Rows) -> tuple[FloatArray, FloatArray]:
        def evaluate(candidates: FloatArray) -> FloatArray:
            return self._evaluator.score_candidates(
                candidates, rows, anchors=[0] * len(candidates)
            ).differences

        _, scores, hessians = compute_central_differences(
            evaluate, self._values, _DIFFERENCE_STEP * probes
        )
        return scores / _DIFFERENCE_STEP, hessians / _DIFFERENCE_STEP**2

    def _transform_expansion(
        self, probes: FloatArray, rows: Rows
    ) -> tuple[FloatArray, NDArray[np.floating]]:
        if self._cache:
            scores, hessians = self._cache[0][rows], self._cache[1][rows]
        else:
            scores, hessians = self._expand_log_likelihoods(rows)
        transform = np.linalg.solve(self._basis, probes.T).astype(np.float32)
        return scores @ transform, transform.T @ hessians @ transform

    def _expand_log_likelihoods(self, rows: Rows) -> tuple[FloatArray, NDArray[np.float32]]:
        """Return scores and negative Hessians. Probes beyond one call's go in pairs of groups."""
        from choiceledger.likelihood.kernel_evaluator import (
            LikelihoodEvaluator,  # Only nodes load Numba.
        )

        assert isinstance(self._evaluator, LikelihoodEvaluator)
        probes = self._basis.T
        indexes, limit = np.arange(len(probes)), CANDIDATE_COUNT - 1
        groups = np.array_split(indexes, max(math.ceil(len(probes) / (limit // 2)), 2))
        scores = np.zeros((len(rows), len(probes)))
        hessians = np.zeros((len(rows), len(probes), len(probes)), np.float32)
        for members in map(np.concatenate, itertools.combinations(groups, 2)):
            candidates = np.vstack([self._values, self._values + probes[members]])
            expansion = self._evaluator.expand_log_likelihoods(candidates, rows)
            scores[:, members] = expansion.scores
            hessians[:, members[:, np.newaxis], members] = expansion.negative_hessians
        return scores, hessians


def _parse_term(model: Model, name: str, texts: Mapping[str, str]) -> dict[str, Expression]:
    if not (name.isascii() and name.isidentifier() and len(name) <= 64):
        raise ModelError(f"term {name!r}: a name has up to 64 ASCII letters, digits and '_'")
    if any(coefficient.name == name for coefficient in model.coefficients):
        raise ModelError(f"term {name!r}: the model already has a parameter of that name")
    return parse_mode_expressions(model, f"term {name!r}", texts)


def _add_term(model: Model, name: str, attributes: Mapping[str, Expression]) -> Model:
    coefficient = Coefficient(name, None, Parameter(name, "coefficient", 0.0), None)
    alternatives = tuple(
        dataclasses.replace(item, utility=item.utility | {name: attributes[item.name]})
        if item.name in attributes
        else item
        for item in model.alternatives
    )
    return dataclasses.replace(
        model, coefficients=(*model.coefficients, coefficient), alternatives=alternatives
    )


TASK_KIND = TaskKind(ScreeningTask, Screening)
