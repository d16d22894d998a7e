"""Estimates a winsorized mean from a release in the radial code. Fits and analyses both use it.

The *cap* shortens every longer vector to its own length. A weighted sum of the layers counts each
resident's vector by a known function of its norm, so the sum's error has two parts:

- the privacy noise, which follows exactly from the weights;
- the difference between that function and the winsorized norm, summed over the residents who point
  one way. That sum is the *bias bound*.

The number of residents beyond each knot is measured, and continued as a power law where noise hides
it. The weights minimize the two errors together. journal/clipped-mean.md has the alternatives.
"""

import math
from dataclasses import dataclass

import numpy as np
import scipy

from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray, RadialCode, create_radial_code

# The chance that noise passes for residents in the next layer, and in any later one.
_NEXT_LAYER_LEVEL, _FAR_LAYER_LEVEL = 1e-3, 1e-4
# The same for a later layer of the vectors and their norms together.
_JOINT_LEVEL = 5e-4
# The chance that noise passes for a difference from the uncapped mean.
_EXCESS_LEVEL = 1e-3
# The chance that noise passes for the length of a layer that only the norms have detected.
_COHERENCE_LEVEL = 0.01
# A tail whose mass falls by more from one knot to twice that knot has a finite fourth moment.
_LIGHT_TAIL_DECAY = 2**4
# The default share of the residents beyond the cap, in standard deviations of a layer's noise.
_CAPPED_NOISE_RATIO = 1 / 2
# The exponents of a hidden tail, from one without a mean to an abrupt end.
_TAIL_INDICES = np.geomspace(3 / 4, 16, 24)
# Their prior is lognormal about a little more than the last measured one, above a uniform floor.
_INDEX_INCREASE, _INDEX_LOG_STDDEV, _INDEX_FLOOR = 1 / 2, 0.3, 0.1
# The sine of the angle by which the hidden layers turn from the last detected one.
_TURN_SINE = 3 / 4
# The most undetected layers below a cap at a given share, since that share would show in them.
_MAX_HIDDEN_LAYER_COUNT = 2
# Over min_cap, the highest cap of a light tail and the lowest of a heavy one.
_HEAVY_TAIL_CAPS = 2.5, 3.5
# The positions between two knots at which the tail is integrated.
_SEGMENT_FRACTIONS = (np.arange(8) + 1 / 2) / 8


@dataclass(frozen=True)
class ClippedMean:
    """The mean of the residents' vectors, each shortened to a norm of at most cap.

    Attributes:
        values: shape (size,).
        direction: the unit vector of the outermost detected layer.
        directional_noise: the noise's standard deviation along direction, and across it.
        directional_bias: likewise the bias bound.
        shrinkage: the exactly winsorized mean, at the highest likely cap, minus values.
        shrinkage_threshold: along direction and across it, the shrinkage that counts as noise: 2
            standard deviations in a light tail, and 1 in a heavy one.
        capped_share: the measured share of the residents whose norm exceeds cap.
        layer_count: the layers up to the last in which residents were detected; 0 for pure noise.
        excess: the uncapped mean minus values if that is significant, and otherwise zeros.
        excess_noise: the standard deviation of each value of excess, or 0.
    """

    values: FloatArray
    direction: FloatArray
    directional_noise: FloatArray
    directional_bias: FloatArray
    shrinkage: FloatArray
    shrinkage_threshold: FloatArray
    cap: float
    capped_share: float
    layer_count: int
    excess: FloatArray
    excess_noise: float

    @property
    def is_detected(self) -> bool:
        return self.layer_count > 0

    @property
    def variance(self) -> FloatArray:
        """That of the noise in each value."""
        return self._project_squares(self.directional_noise)

    @property
    def noise(self) -> FloatArray:
        return np.sqrt(self.variance)

    @property
    def bias_bound(self) -> FloatArray:
        """How far the measured tail can move each value from the winsorized mean."""
        return np.sqrt(self._project_squares(self.directional_bias))

    @property
    def error(self) -> FloatArray:
        """The standard error of each value: its noise and its bias bound together."""
        return np.hypot(self.noise, self.bias_bound)

    def compute_covariance(self) -> FloatArray:
        """Return the matrix whose diagonal is the square of error."""
        along, across = self.directional_noise**2 + self.directional_bias**2
        matrix: FloatArray = (along - across) * np.outer(self.direction, self.direction)
        matrix[np.diag_indices_from(matrix)] += across
        return matrix

    def measure_biases(self, loadings: FloatArray) -> FloatArray:
        """Return the bias of each of loadings @ values, as far as it stands out of the noise.

        bias_bound is right on average over the directions. One given direction shows a group that
        is too small for a test over all of them.
        """
        along, across = self.shrinkage_threshold**2
        variances = (along - across) * (loadings @ self.direction) ** 2
        variances += across * np.vecdot(loadings, loadings)
        squares = (loadings @ self.shrinkage) ** 2 - variances
        biases: FloatArray = np.sqrt(squares.clip(0))
        return biases

    def _project_squares(self, pair: FloatArray) -> FloatArray:
        along, across = pair**2
        squares: FloatArray = along * self.direction**2 + across * (1 - self.direction**2)
        return squares


@dataclass(frozen=True)
class _Tail:
    """The measured distribution of the norms, with one continuation for each of _TAIL_INDICES.

    Attributes:
        shares: shape (index_count, layer_count). The share of the residents beyond a norm,
            averaged over the norms from the preceding knot to the layer's own.
        probabilities: shape (index_count,), the posterior of the continuations.
        coherences: shaped like shares, the fraction of those residents who may point one way.
    """

    shares: FloatArray
    probabilities: FloatArray
    coherences: FloatArray
    direction: FloatArray
    layer_count: int


def estimate_clipped_mean(
    release: Release,
    norms: Release | None = None,
    *,
    capped_share: float = 0.0,
    min_cap: float = 0.0,
    is_exact: bool = False,
) -> ClippedMean:
    """Return a winsorized mean, its noise and its bias bound.

    Args:
        norms: the release of each resident's norm, with the same knots. Without it, release
            measures its own tail, and misses residents whose vectors cancel.
        capped_share: if positive, the mean is that with this share of the residents capped, and the
            bias bound includes the uncertainty of that cap. Otherwise the mean is for the returned
            cap, which lies where the measured tail ends.
        min_cap: the norm that holds the bulk of the residents. It is rounded up to a knot.
        is_exact: make the cap a knot, and count every larger resident for exactly the cap, even
            those whom noise hides. The bias is then 0, and each higher knot adds noise.
    """
    unit, (layer_count, size) = float(release.knots[0]), release.layers.shape
    code = create_radial_code(layer_count, round(float(release.knots[:2][-1] / unit), 6))
    layers, noise = _convert_to_shares(release, code)
    tail = _measure_tail(layers, noise, _convert_to_shares(norms, code) if norms else None, code)
    min_count = _count_layers(code, min_cap / unit)
    targets, cap, capped_share = _locate_cap(tail, code.knots, capped_share, noise, min_count)
    if is_exact:
        cap = float(code.knots[_count_layers(code, cap) - 1])
        pairs = [(_compute_exact_weights(code, cap), 0.0)] * 2
    else:
        turned = _TURN_SINE / math.sqrt(size) * tail.coherences
        is_required = np.arange(layer_count) < min_count
        pairs = [
            _choose_weights(
                code,
                targets,
                np.where(is_required, 1, factors * tail.shares) / noise,
                tail.probabilities,
            )
            for factors in (tail.coherences, turned)
        ]
    weights, biases = map(np.array, zip(*pairs, strict=True))
    # In a heavy tail, the noisy counts may have placed the cap too low.
    heaviness = float(np.interp(unit * cap / (min_cap or math.inf), _HEAVY_TAIL_CAPS, (0, 1)))
    changes = _compute_exact_weights(code, cap * 2 ** (heaviness / 2)) - weights
    excess, excess_noise = _measure_excess(weights, layers, noise, tail, code)
    return ClippedMean(
        values=unit * _combine_layers(weights, layers, tail.direction),
        direction=tail.direction,
        directional_noise=unit * noise * np.linalg.norm(weights, axis=1),
        directional_bias=unit * noise * biases,
        shrinkage=unit * _combine_layers(changes, layers, tail.direction),
        shrinkage_threshold=(2 - heaviness) * unit * noise * np.linalg.norm(changes, axis=1),
        cap=unit * cap,
        capped_share=capped_share,
        layer_count=tail.layer_count,
        excess=unit * excess,
        excess_noise=unit * excess_noise,
    )


def _count_layers(code: RadialCode, norm: float) -> int:
    """Return the count up to the first knot that reaches norm, or of all layers."""
    return 1 + int(np.searchsorted(code.knots[:-1], norm * (1 - 1e-9)))


def _convert_to_shares(release: Release, code: RadialCode) -> tuple[FloatArray, float]:
    """Return the mean of the code words times the residents' unit vectors, and its noise."""
    layers = release.layers / (release.knots[0] * code.loadings[:, None])
    return layers, float(release.noise[0] / release.knots[0])


def _detect_layers(
    layers: FloatArray,
    noise: float,
    code: RadialCode,
    count: int = 0,
    far_level: float = _FAR_LAYER_LEVEL,
) -> tuple[int, FloatArray]:
    """Return the count of the layers up to the last that holds residents, and that layer's value.

    The first count layers are known to. A group of one norm is spread over several layers, so each
    test is along a code word.
    """
    last_layer = np.zeros(layers.shape[1])
    while count < len(layers):
        words = code.code_words[count:, count:]
        word_norms = np.linalg.norm(words, axis=1)
        projections = words / word_norms[:, None] @ layers[count:]
        squares = np.vecdot(projections, projections) / noise**2
        # A false detection quadruples the variance with each layer, so its chance must fall too.
        levels = far_level / len(words) / 2.0 ** np.arange(-1, len(words) - 1)
        levels[0] = _NEXT_LAYER_LEVEL
        is_significant = squares > scipy.special.chdtri(layers.shape[1], levels)
        if not is_significant.any():
            break
        index = int(np.argmax(squares * is_significant))
        signal_ratio = math.sqrt(1 - layers.shape[1] / squares[index])
        last_layer = projections[index] * signal_ratio * words[index, index] / word_norms[index]
        count += index + 1
    return count, last_layer


def _measure_masses(
    layers: FloatArray, noise: float, norms: tuple[FloatArray, float] | None, code: RadialCode
) -> tuple[FloatArray, FloatArray, int]:
    """Return the detected layers of the norms, the vectors' last direction, and the layer count.

    A layer of the norms, its *mass*, is at least as long as that of the vectors, so both count.
    """
    count, last_layer = _detect_layers(layers, noise, code)
    masses = _measure_lengths(layers, noise) * (np.arange(len(layers)) < count)
    masses[max(count - 1, 0)] = max(float(np.linalg.norm(last_layer)), noise)
    if norms:
        # No mass is negative, so noise must not pass for one that is.
        norm_layers = norms[0].clip(-2 * norms[1])
        norm_count, [last_mass] = _detect_layers(norm_layers, norms[1], code)
        measured = np.r_[norm_layers[: max(norm_count - 1, 0), 0], last_mass]
        masses[: len(measured)] = np.maximum(masses[: len(measured)], measured)
        count = max(count, norm_count * bool(last_mass > 0))
        joint_layers = np.hstack([layers, norm_layers * noise / norms[1]])
        joint_count, joint_layer = _detect_layers(joint_layers, noise, code, count, _JOINT_LEVEL)
        if joint_count > count:
            count, last_layer = joint_count, joint_layer[:-1]
            masses[count - 1] = max(float(np.linalg.norm(last_layer)), noise)
    direction = last_layer if last_layer.any() else layers[0] + 1e-100
    return masses[: max(count, 1)], direction / np.linalg.norm(direction), count


def _measure_lengths(layers: FloatArray, noise: float) -> FloatArray:
    """Return the layers' norms without the part that noise adds."""
    squares = np.vecdot(layers, layers) - layers.shape[1] * noise**2
    lengths: FloatArray = np.sqrt(squares.clip(0))
    return lengths


def _measure_coherences(layers: FloatArray, noise: float, masses: FloatArray) -> FloatArray:
    """Return each layer's length over its mass.

    Noise alone gives a layer of many values a length of several standard deviations. So at the end
    of a light tail, an insignificant layer is at most as coherent as the preceding one predicts.
    """
    coherences = (_measure_lengths(layers, noise) + noise) / masses
    threshold = noise**2 * scipy.special.chdtri(layers.shape[1], _COHERENCE_LEVEL)
    decay = masses[-2:][0] / masses[-1]
    if decay > _LIGHT_TAIL_DECAY and layers[-1] @ layers[-1] < threshold:
        limit = max(coherences[-2] * math.sqrt(decay), noise / masses[-1])
        coherences[-1] = min(coherences[-1], limit)
    return coherences


def _measure_tail(
    layers: FloatArray, noise: float, norms: tuple[FloatArray, float] | None, code: RadialCode
) -> _Tail:
    """Continue the detected masses by each power law, and weight those by the remaining layers."""
    detected, direction, count = _measure_masses(layers, noise, norms, code)
    start = len(detected)
    decays = (code.knots[start:] / code.knots[start - 1]) ** -_TAIL_INDICES[:, None]
    masses = np.hstack([np.tile(detected, (len(decays), 1)), detected[-1] * decays])
    # The fewer the residents, the less they cancel: a sum falls as the root of their number.
    coherences = _measure_coherences(layers[:start], noise, detected.clip(noise))
    coherences = np.hstack(
        [np.tile(coherences, (len(decays), 1)), coherences[-1] * decays.clip(1e-100) ** -0.5]
    ).clip(max=1)

    hidden, projections = masses[:, start:], layers[start:] @ direction
    if norms:
        sums = coherences[:, start:] * hidden
        variances = noise**2 + (_TURN_SINE * sums) ** 2 / 4
        deviances = (projections - math.sqrt(1 - _TURN_SINE**2) * sums) ** 2 / variances
        deviances += np.log(variances)
        if across_count := len(direction) - 1:
            variances = noise**2 + (_TURN_SINE * sums) ** 2 / across_count
            squares = np.vecdot(layers[start:], layers[start:]) - projections**2
            deviances += squares / variances + across_count * np.log(variances)
        deviances += ((norms[0][start:, 0] - hidden) / norms[1]) ** 2
    else:
        deviances = ((np.abs(projections) - hidden) / noise) ** 2
    log_posteriors = _compute_log_priors(detected, code) - deviances.sum(axis=1) / 2
    knot_shares = np.linalg.solve(code.code_words.T, masses.T).T
    shares = np.maximum.accumulate(np.cumsum(knot_shares[:, ::-1], axis=1), axis=1)[:, ::-1]
    probabilities = scipy.special.softmax(log_posteriors)
    return _Tail(shares.clip(1e-100), probabilities, coherences, direction, count)


def _compute_log_priors(masses: FloatArray, code: RadialCode) -> FloatArray:
    """Masses that have not begun to fall, as in a bulk or a separate group, favour no exponent."""
    if len(masses) < 2 or masses[-2] <= code.knots[1] * masses[-1]:
        return np.zeros(len(_TAIL_INDICES))
    index = math.log(masses[-2] / masses[-1], code.knots[1]) + _INDEX_INCREASE
    deviations = np.log(_TAIL_INDICES / index) / _INDEX_LOG_STDDEV
    log_priors: FloatArray = np.log(np.exp(-(deviations**2) / 2) + _INDEX_FLOOR)
    return log_priors


def _locate_cap(
    tail: _Tail, knots: FloatArray, capped_share: float, noise: float, min_count: int
) -> tuple[FloatArray, float, float]:
    """Return the winsorized norm's rise to each knot, the typical cap, and the share beyond it.

    The rises have one row per continuation. The code is linear between knots, so the segment that
    holds the cap gets the rise that gives its residents the right sum.
    """
    lower_knots = np.r_[0, knots[:-1]]
    lengths, indices = knots - lower_knots, np.arange(len(knots))
    norms = lower_knots[:, None] + np.outer(lengths, _SEGMENT_FRACTIONS)
    positions = np.interp(np.log(norms), np.log(lower_knots + lengths / 2), indices)
    interpolation = (1 - np.abs(positions[..., None] - indices)).clip(0)
    shares = np.exp(np.tensordot(np.log(tail.shares), interpolation, (1, 2)))
    is_kept = shares > (capped_share or _CAPPED_NOISE_RATIO * noise)
    if capped_share:
        is_kept[:, max(tail.layer_count, 1) + _MAX_HIDDEN_LAYER_COUNT :] = False
    is_kept[:, :min_count] = True
    cap = float(np.exp(tail.probabilities @ np.log(is_kept.mean(axis=2) @ lengths)))
    if not capped_share:
        is_kept[:] = norms < cap
    rises = lengths * np.sum(shares * is_kept, axis=2) / shares.sum(axis=2)
    mean_shares = np.tensordot(tail.probabilities, shares, 1)
    return rises, cap, min(float(np.interp(cap, norms.ravel(), mean_shares.ravel())), 1.0)


def _choose_weights(
    code: RadialCode, rises: FloatArray, shares: FloatArray, probabilities: FloatArray
) -> tuple[FloatArray, float]:
    """Return the layers' weights with the least expected squared error, and their bias bound.

    An error in the rise to a knot counts once for each resident beyond it. shares and the bound are
    in standard deviations of the noise.
    """
    increments = np.diff(code.code_words, axis=0, prepend=0)
    roots = np.sqrt(probabilities @ shares**2)
    matrix = np.vstack([roots[:, None] * increments, np.eye(len(roots))])
    targets = np.r_[probabilities @ (rises * shares**2) / roots, np.zeros(len(roots))]
    weights: FloatArray = scipy.linalg.lstsq(matrix, targets, lapack_driver="gelsy")[0]
    biases = np.sum(shares * np.abs(rises - increments @ weights), axis=1)
    return weights, math.sqrt(probabilities @ biases**2)


def _compute_exact_weights(code: RadialCode, cap: float) -> FloatArray:
    """Return the weights that count a resident at each knot for that knot, or for cap if less."""
    return np.linalg.solve(code.code_words, code.knots.clip(max=cap)).astype(np.float64)


def _combine_layers(weights: FloatArray, layers: FloatArray, direction: FloatArray) -> FloatArray:
    """The first row of weights applies along direction, and the second across it."""
    along, across = weights @ layers
    values: FloatArray = across + direction * ((along - across) @ direction)
    return values


def _measure_excess(
    weights: FloatArray, layers: FloatArray, noise: float, tail: _Tail, code: RadialCode
) -> tuple[FloatArray, float]:
    """Return the difference of a longer, plain sum of layers and its noise, if it is significant.

    The most significant sum ends within the residents that it shows, so one more layer is added.
    """
    size, first_count = layers.shape[1], int(np.sum(weights[0] > 0.9 * code.loadings))
    direction = tail.direction
    changes = (np.tri(len(layers)) * code.loadings)[first_count:, None] - weights
    noises = noise * np.linalg.norm(changes, axis=2, keepdims=True).clip(1e-100)
    squares = [np.sum(_combine_layers(x, layers, direction) ** 2) for x in changes / noises]
    # As in _detect_layers, a false excess costs more with each layer, so its chance must fall.
    levels = _EXCESS_LEVEL / len(layers) / 2.0 ** np.arange(len(squares))
    if not (squares > scipy.special.chdtri(size, levels)).any():
        return np.zeros(size), 0.0
    index = min(max(int(np.argmax(squares)) + 1, tail.layer_count - first_count), len(squares) - 1)
    return _combine_layers(changes[index], layers, direction), float(noises[index].max())
