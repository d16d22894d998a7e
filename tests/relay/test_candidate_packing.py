import numpy as np
from hypothesis import given
from hypothesis.extra.numpy import array_shapes, arrays

from choiceledger.queries.candidate_packing import pack_candidates, unpack_candidates

FINITE = {"allow_nan": False, "allow_infinity": False}


@given(arrays("<f4", array_shapes(min_dims=2, max_dims=2, max_side=140), elements=FINITE))
def test_any_finite_candidates_keep_their_bits(candidates):
    assert (
        unpack_candidates(pack_candidates(candidates), candidates.shape[1]) == candidates.tobytes()
    )


def test_sums_of_probes_take_almost_no_space():
    generator = np.random.default_rng(0)
    steps = generator.integers(-(2**15), 2**15, (14, 40))
    offsets = np.vstack([np.zeros(40), steps, (steps[:7, None] + steps[7:]).reshape(49, 40)])
    candidates = ((generator.integers(2**22, size=40) + offsets) / 2**22).astype("<f4")
    packed = pack_candidates(candidates)
    assert unpack_candidates(packed, 40) == candidates.tobytes()
    assert len(packed) < candidates[:16].nbytes


def test_mirrored_probes_of_a_distant_move_take_almost_no_space():
    generator = np.random.default_rng(0)
    incumbent, move = generator.uniform(1.25, 1.75, (2, 40)).astype(np.float32)
    steps = generator.integers(-1000, 1000, (31, 40)) * np.spacing(move)
    candidates = np.vstack([incumbent, move, move + steps, move - steps]).astype(np.float32)
    packed = pack_candidates(candidates)
    assert unpack_candidates(packed, 40) == candidates.tobytes()
    assert len(packed) < 1.1 * len(pack_candidates(candidates[:33]))
