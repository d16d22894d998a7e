"""The task `screen`: a score test and a one-step estimate for each of several candidate terms."""

import dataclasses
import itertools
import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from choiceledger.analysis import rows
from choiceledger.analysis.bounds import compute_norms
from choiceledger.analysis.handlers import (
    BlockSource,
    Query,
    QuerySequence,
    Rows,
)
from choiceledger.analysis.models import (
    ModelAnalysis,
    merge_column_names,
    parse_mode_expressions,
    select_terms,
)
from choiceledger.analysis.score_tests import SCALE_STAGE, ScoreTests, select_entries
from choiceledger.model.design import build_design, build_terms
from choiceledger.model.diaries import Diaries
from choiceledger.model.expressions import Expression
from choiceledger.model.families import create_likelihood, uses_tuned_kernel
from choiceledger.model.families.differences import compute_central_differences
from choiceledger.model.identification import check_identification
from choiceledger.model.specification import ModelError
from choiceledger.model.structure import Coefficient, Model, Parameter
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT, Estimate, JobContext, ScreeningTask
from choiceledger.queries.results import ResultRow, ResultTable

MAX_TERM_COUNT = 20

# A resident's Hessian with more entries is recomputed in each query. The limit must not depend on
# the node's size, or its calibration sample would do less work than its diaries.
_MAX_CACHED_ENTRY_COUNT = 2**12
# The fraction of a probe over which a family without derivatives is differenced.
_DIFFERENCE_STEP = 1e-3


class Screening(ModelAnalysis):
    """model is the fit's model with every candidate appended, at a value of 0."""

    def __init__(self, task: ScreeningTask) -> None:
        super().__init__(task.fits[0])
        if not 1 <= len(task.terms) <= MAX_TERM_COUNT:
            raise ModelError(f"a job screens 1 to {MAX_TERM_COUNT} terms, not {len(task.terms)}")
        if not self.covariance_root.any(axis=1).all():
            raise ModelError(
                "the fit lacks a standard error, so no term can be screened against it"
            )
        base = self.model
        for name, texts in task.terms.items():
            attributes = _parse_term(base, name, texts)
            # Candidates may duplicate each other, since each is tested alone.
            check_identification(_add_term(base, name, attributes))
            self.model = _add_term(self.model, name, attributes)
        self.term_names = tuple(task.terms)
        self.column_names = merge_column_names(self.model.column_names)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        tests = ScoreTests(self.covariance_root, self.term_names)
        tested = yield from tests.run_queries(context.resident_count)
        table_rows = tuple(
            tested.get(name, ResultRow(name, (name,), None, note=rows.TOO_NOISY_NOTE))
            for name in self.term_names
        )
        return rows.create_estimate([ResultTable("Candidate terms", ("term",), table_rows)])

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        return _ScreeningSource(self, diaries, generator)


class _ScreeningSource:
    """Expands each log-likelihood in one basis. A query's probes combine its columns."""

    def __init__(
        self, analysis: Screening, diaries: Diaries, generator: np.random.Generator
    ) -> None:
        self._evaluator = create_likelihood(analysis.model, diaries, generator)
        self._size = len(analysis.parameter_values)
        self._values = np.pad(analysis.parameter_values, (0, len(analysis.term_names)))
        candidates = select_terms(analysis.model, analysis.term_names)
        design = build_design(candidates, diaries, np.float32)
        self._variances = design.compute_attribute_variances(build_terms(candidates))
        root = analysis.covariance_root * math.sqrt(max(analysis.cohort_size, 1))
        term_count = len(analysis.term_names)
        self._basis = np.pad(root, (0, term_count))
        self._basis[root.shape[0] :, root.shape[1] :] = np.eye(term_count)
        self._has_derivatives = uses_tuned_kernel(analysis.model)
        is_cached = self._has_derivatives and self._basis.size <= _MAX_CACHED_ENTRY_COUNT
        all_rows = np.arange(diaries.resident_count)
        self._cache = self._expand_log_likelihoods(all_rows) if is_cached else None

    def __call__(self, query: Query, rows: Rows) -> dict[str, FloatArray]:
        probes = np.reshape(query.arguments["probes"], (len(self._values), -1)).T
        differentiate = (
            self._transform_expansion if self._has_derivatives else self._compute_differences
        )
        scores, hessians = differentiate(probes, rows)
        size, weights = self._size, self._evaluator.weights[rows, np.newaxis]
        diagonals = weights * np.diagonal(hessians, axis1=1, axis2=2)
        if query.stage == SCALE_STAGE:
            variances = weights * self._variances[rows]
            columns = np.abs(diagonals.mean(axis=1)), *variances.T
            return {block.name: item for block, item in zip(query.blocks, columns, strict=True)}
        scores = weights * scores[:, size:] / np.array(query.arguments["score_scales"])
        return {
            "hessian": weights * hessians[:, select_entries(size, len(probes) - size)],
            "scores": scores,
            "score_norms": compute_norms(scores),
            "squares": np.square(scores),
            "information": diagonals[:, size:],
        }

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
        from choiceledger.model.likelihood import LikelihoodEvaluator  # Only nodes load Numba.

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
