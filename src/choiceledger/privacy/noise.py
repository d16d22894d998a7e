"""Each node's share of the discrete Gaussian noise in a released sum."""

import math
import os

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from choiceledger.privacy.accounting import PrivacyParameterError
from choiceledger.privacy.checksums import compute_checksum, create_checked_vector
from choiceledger.privacy.discrete_gaussian import MAX_SCALE, DiscreteGaussianSampler
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS, QUANTIZED_NORM, RHO_UNIT

# One resident's clipped vector is replaced by any other.
L2_SENSITIVITY = 2 * QUANTIZED_NORM

# A sum of n discrete Gaussians of scale s over d words is (a + tau * sqrt(d))**2 / 2-zCDP, where
# a = L2_SENSITIVITY / (s * sqrt(n)) and tau <= 10 * n * exp(-(pi * s)**2) (Kairouz, Liu and Steinke
# 2021). At this floor tau * sqrt(d) is below 1e-55 for n, d <= 2**20, and the margin takes more
# than 1e-15 off a, which covers that term and the rounding in compute_node_noise_scale.
MINIMUM_SCALE = 4.0
_SCALE_MARGIN = 1 + 1e-9
_MINIMUM_BATCH_SIZE = 128
# In units of the scale. A correct value exceeds it with a probability below 1e-31.
_MAX_MAGNITUDE = 12


def compute_node_noise_scale(
    rho_units: int, minimum_node_count: int, collusion_bound: int
) -> float:
    """Return the scale, in integer grid units, of the noise that each node adds to a query.

    The released sum costs at most rho_units (Bun and Steinke 2016) if at least
    minimum_node_count nodes contribute and at most collusion_bound of them reveal their noise.
    A resident's own node is assumed honest, so at least one share always counts.
    """
    if not 0 < rho_units <= MAX_JOB_RHO_UNITS:
        raise PrivacyParameterError(f"{rho_units=} is outside (0, {MAX_JOB_RHO_UNITS}]")
    if minimum_node_count < 1 or collusion_bound < 0:
        raise PrivacyParameterError(
            f"expected {minimum_node_count=} >= 1 and {collusion_bound=} >= 0"
        )
    honest_node_count = max(1, minimum_node_count - collusion_bound)
    scale = L2_SENSITIVITY / math.sqrt(2 * rho_units * RHO_UNIT * honest_node_count)
    return max(MINIMUM_SCALE, scale * _SCALE_MARGIN)


def sample_checked_noise(scale: float, count: int) -> NDArray[np.int64]:
    """Return `sample_noise` as a checked vector. An impossibly large value invalidates it."""
    values, bound = sample_noise(scale, count), _MAX_MAGNITUDE * math.ceil(scale)
    checksum = compute_checksum(values)
    outlier_count = int(np.count_nonzero((values < -bound) | (values > bound)))
    return create_checked_vector(values, checksum + outlier_count)


def sample_noise(scale: float, count: int) -> NDArray[np.int64]:
    """Draw count independent discrete Gaussian values, with scale rounded up to an integer.

    Each call expands a fresh 256-bit key from the operating system with AES-CTR, so there is no
    seed, and no state for a fork to copy.

    The sampler works a little longer for a larger magnitude, so values come from a batch of at
    least _MINIMUM_BATCH_SIZE, of which only the total time shows. The rest of the batch is dropped.
    """
    if not MINIMUM_SCALE <= scale <= MAX_SCALE:
        raise PrivacyParameterError(f"{scale=} is outside [{MINIMUM_SCALE}, {MAX_SCALE}]")
    batch_size = max(count, _MINIMUM_BATCH_SIZE)
    encryptor = Cipher(algorithms.AES(os.urandom(32)), modes.CTR(bytes(16))).encryptor()
    sampler = DiscreteGaussianSampler(lambda byte_count: encryptor.update(bytes(byte_count)))
    return sampler.draw_values(math.ceil(scale), batch_size)[:count]
