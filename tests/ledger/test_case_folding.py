"""Names compare in the same way under every version of Python."""

import hashlib

from choiceledger.ledger.case_folding import _FOLDED_RUN, fold_name
from choiceledger.ledger.residents.consent import DataUse
from tests.ledger.harness import Ledger

# Of str.casefold() on all code points in Unicode 14.
EXPECTED_DIGEST = "7550266a7956b9536b7357e4da0bcdc55440df14935132cbdb625c393674368d"


def test_every_code_point_folds_as_in_unicode_14():
    folded = fold_name("".join(map(chr, range(0x110000))))
    assert hashlib.sha256(folded.encode(errors="surrogatepass")).hexdigest() == EXPECTED_DIGEST


def test_capitals_of_later_unicode_versions_never_reach_the_interpreter():
    assert not _FOLDED_RUN.search("\ua7dc\ua7cb\ua7cc\u1c89\U00010d50")


def test_consent_ignores_only_the_case_of_unicode_14():
    ledger = Ledger()
    ledger.grant_consent(0, purposes=("ÉTUDE \ua7dc",))
    ledger.grant_consent(1, purposes=("ÉTUDE \u019b",))
    consent = ledger.state.consent.compute_consent(DataUse("étude \u019b", "transit", ()), 0)
    assert consent[:2].tolist() == [False, True]
