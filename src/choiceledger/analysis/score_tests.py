"""Plans the queries of `screening`, and turns their answers into tests.

A private estimate is not the exact maximum, so the plain score of a new coefficient would reflect
the errors of the old ones. Each candidate is therefore scored along its *efficient direction*, in
which the old parameters adjust to it (Neyman's C(alpha) test). One query measures the candidates'
scales, two or three refine the directions from the Hessian, and the last sums the scores.
"""

import itertools
import math
from collections.abc import Sequence

import msgspec
import numpy as np
import scipy

from choiceledger.analysis import bounds, rows
from choiceledger.analysis.handlers import Answer, Flags, Query, QuerySequence
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.results import ResultRow

SCALE_STAGE = "scales"

# Shares of the remaining budget (journal/analysis-jobs.md).
_SCALE_SHARE, _HESSIAN_SHARES = 0.12, (0.08, 0.12, 0.22)
_SCORE_COSTS = {"scores": 0.62, "score_norms": 0.08, "squares": 0.15, "information": 0.15}
# The knots of an attribute's variance reach from 1e-18 to 1e20.
_VARIANCE_BLOCK = Block("variance", 1, 8.0**-20, layer_count=43, knot_ratio=8.0)
# Relative to the norm of the identity matrix, which is the mean Hessian in the probes' basis.
_HESSIAN_BOUND = 3.0
# Of a Hessian in that basis, which the kernel computes in float32.
_ROUNDING_ERROR = 1e-4
# Of a candidate's information, relative to its value before the fit's parameters adjust.
_CANCELLATION_ERROR = 1e-6
_SCORE_LAYER_COUNT = 12


class ScoreTests:
    """covariance_root is that of the fit, and names are the candidates'.

    The columns of the probes are directions in the parameters of the extended model: first those
    of the fit, and then one for each candidate.
    """

    def __init__(self, covariance_root: FloatArray, names: Sequence[str]) -> None:
        self._covariance_root, self._size = covariance_root, len(covariance_root)
        self._names = list(names)
        self._probes = scipy.linalg.block_diag(covariance_root, np.zeros((len(names), 0)))
        # Nodes divide the scores by these, so that no candidate takes most of the clip bound.
        self._score_scales = np.ones(len(names))
        # The part of the fit's errors that the noise in the Hessian leaves in each score.
        self._direction_errors = np.zeros(len(names))
        self._first_steps = np.ones(len(names))

    def run_queries(self, resident_count: int) -> QuerySequence[dict[str, ResultRow]]:
        """Return the rows of the candidates that vary by more than the noise."""
        self._probes *= math.sqrt(resident_count)
        blocks = [bounds.create_norm_block("trace")]
        blocks += [
            msgspec.structs.replace(_VARIANCE_BLOCK, name=f"variance of {name}")
            for name in self._names
        ]
        self._record_scales((yield self._create_query(SCALE_STAGE, _SCALE_SHARE, blocks)))
        if not self._names:
            return {}
        entry_count = int(select_entries(self._size, len(self._names)).sum())
        bound = _HESSIAN_BOUND * math.sqrt(self._probes.shape[1])
        blocks = [Block("hessian", entry_count, bound), self._create_score_block("squares")]
        first_share, middle_share, last_share = _HESSIAN_SHARES
        if not self._record_hessian((yield self._create_query("hessian", first_share, blocks))):
            self._record_hessian((yield self._create_query("hessian", middle_share, blocks)))
        self._record_hessian((yield self._create_query("hessian", last_share, blocks)))
        blocks = [self._create_score_block(name) for name in _SCORE_COSTS]
        return self._create_rows((yield self._create_query("scores", 1.0, blocks)))

    def _create_query(self, stage: str, share: float, blocks: Sequence[Block]) -> Query:
        arguments = {"probes": self._probes, "score_scales": self._score_scales}
        flattened = {name: array.ravel().tolist() for name, array in arguments.items()}
        return Query(stage, share, tuple(blocks), flattened)

    def _create_score_block(self, name: str) -> Block:
        size, first_knot = 1 if name == "score_norms" else len(self._names), len(self._names) ** 0.5
        block = Block(name, size, first_knot / 4, _SCORE_COSTS[name], _SCORE_LAYER_COUNT)
        return bounds.add_weights(block, (name == "scores") * 8 * first_knot)

    def _record_scales(self, answer: Answer) -> None:
        trace, *variances = map(bounds.estimate_mean_norm, answer.releases.values())
        is_detected = np.multiply(variances, trace) > 0
        self._names = list(itertools.compress(self._names, is_detected))
        self._score_scales = self._score_scales[is_detected]
        candidates = np.eye(len(variances))[:, is_detected] / np.sqrt(variances)[is_detected]
        base = self._probes[: self._size] / math.sqrt(trace or 1)
        self._probes = scipy.linalg.block_diag(base, candidates)
        self._first_steps = candidates.sum(axis=0)

    def _record_hessian(self, answer: Answer) -> bool:
        """Change the probes so that the measured entries become those of the identity matrix.

        Returns:
            Whether every direction stood clear of the noise.
        """
        size, is_measured = self._size, select_entries(self._size, len(self._names))
        hessian = np.zeros(is_measured.shape)
        hessian[is_measured], noise = answer.releases["hessian"].sum_layers()
        noise += _ROUNDING_ERROR
        # Noise moves an eigenvalue by up to this much.
        floor = 2 * noise * math.sqrt(size)
        eigenvalues, eigenvectors = np.linalg.eigh(hessian[:size, :size], "L")
        whitening = eigenvectors / np.sqrt(np.maximum(eigenvalues, floor)) @ eigenvectors.T
        loadings, diagonal = hessian[size:, :size] @ whitening, np.diag(hessian)[size:]
        information = np.maximum(diagonal - np.square(loadings).sum(axis=1), floor)
        transform = scipy.linalg.block_diag(whitening, np.eye(len(self._names)))
        transform[:size, size:] = -whitening @ loadings.T
        transform[:, size:] /= np.sqrt(information)
        fit_error = np.linalg.norm(
            np.linalg.solve(self._probes[:size, :size], self._covariance_root)
        )
        self._direction_errors = noise * fit_error * np.linalg.norm(transform[:, size:], axis=0)
        self._probes = self._probes @ transform
        squares, square_noise = bounds.estimate_rough_mean(answer.releases["squares"])
        self._score_scales *= np.sqrt(
            (np.maximum(squares, 0) + square_noise) / np.maximum(diagonal, floor)
        )
        return bool(min(eigenvalues[0], information.min()) > floor)

    def _create_rows(self, answer: Answer) -> dict[str, ResultRow]:
        releases, cohort_size = answer.releases, answer.cohort_size
        scores, noise = bounds.estimate_mean(releases["scores"], releases["score_norms"])
        squares, _ = bounds.estimate_rough_mean(releases["squares"])
        information, information_noise = bounds.estimate_rough_mean(releases["information"])
        variances = np.maximum(squares - np.square(scores), 0)
        absence_variances = releases["scores"].absence.compute_variances(variances)
        sampling_errors = np.sqrt(variances / cohort_size + absence_variances)
        noises = np.hypot(self._score_scales * noise, self._direction_errors)
        errors = np.hypot(self._score_scales * sampling_errors, noises)
        scores = self._score_scales * scores
        # The change of each candidate's coefficient along its probe.
        steps = self._probes[self._size :, self._size :].sum(axis=0)
        rounding_errors = _ROUNDING_ERROR + _CANCELLATION_ERROR * np.square(
            steps / self._first_steps
        )
        resolutions = bounds.MIN_SIGNAL_RATIO * (information_noise + rounding_errors)
        table_rows = {}
        for index, name in enumerate(self._names):
            row = ResultRow(name, (name,), None, note=rows.TOO_NOISY_NOTE)
            if information[index] > resolutions[index]:
                factor, relative_noise = (
                    np.array([steps[index], information_noise]) / information[index]
                )
                deviations = np.hypot(
                    [noises[index], errors[index]], scores[index] * relative_noise
                )
                row = rows.create_row(name, [name], factor * scores[index], *factor * deviations)
            p_value = rows.compute_p_value(scores[index] / errors[index])
            table_rows[name] = msgspec.structs.replace(row, p_value=p_value)
        return table_rows


def select_entries(size: int, candidate_count: int) -> Flags:
    """Flag a Hessian's lower triangle, without the entries between two candidates."""
    is_selected = np.tri(size + candidate_count, dtype=np.bool)
    is_selected[size:, size:] = np.eye(candidate_count)
    return is_selected
