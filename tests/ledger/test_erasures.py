import pytest

from choiceledger.ledger import entries
from tests.ledger.harness import Ledger


@pytest.mark.parametrize("format_version", [3, 4])
def test_node_records_the_erasures_of_its_own_residents_from_format_4_on(format_version):
    ledger = Ledger(format_version=format_version)
    [(resident_id, index), *_] = ledger.state.consent.get_roster(1).items()
    for _ in range(2):
        ledger.apply_statement(1, entries.DiariesErased((resident_id, "unknown")))
    erased_indices = [node.erased_indices for node in ledger.state.registry.nodes]
    assert erased_indices == [(), (index,) if format_version == 4 else ()]
