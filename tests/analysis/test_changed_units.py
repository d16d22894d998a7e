"""An earlier fit under a data dictionary that changed a column's unit."""

import pytest

from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.dictionary.tasks import check_units
from choiceledger.model.errors import ModelError


@pytest.mark.parametrize("unit", ["hours", "blocks"])
def test_fit_is_refused_if_a_column_has_another_unit(unit):
    dictionary = Dictionary((), (ColumnDefinition("time", unit="minutes"),))
    for same_unit in "min", "Minutes", "":
        check_units("base", [ColumnDefinition("time", unit=same_unit)], dictionary)
    with pytest.raises(ModelError, match=f"time in {unit}, and .* now has it in minutes"):
        check_units("base", [ColumnDefinition("time", unit=unit)], dictionary)


@pytest.mark.xfail(strict=True, reason="jobs of ledger format 3 recorded no units")
def test_fit_of_an_earlier_release_is_refused_if_a_column_has_another_unit():
    # What such a job recorded of a column in minutes.
    recorded = ColumnDefinition("time", minimum=0, maximum=180)
    dictionary = Dictionary((), (ColumnDefinition("time", unit="hours", minimum=0, maximum=3),))
    with pytest.raises(ModelError, match="fit the model again"):
        check_units("base", [recorded], dictionary)
