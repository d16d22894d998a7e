"""An earlier fit under a data dictionary that changed a column's unit."""

from unittest.mock import Mock

import pytest

from choiceledger.api.tasks import ValidationRequest
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.dictionary.tasks import check_units
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import DictionaryPublished
from choiceledger.model.errors import ModelError
from choiceledger.operator.http.documents.job_requests import create_task
from choiceledger.queries.records import Estimate
from tests.ledger.harness import Ledger
from tests.tasks.support import MODEL_TEXT


@pytest.mark.parametrize("unit", ["hours", "blocks"])
def test_fit_is_refused_if_a_column_has_another_unit(unit):
    dictionary = Dictionary((), (ColumnDefinition("time", unit="minutes"),))
    for same_unit in "min", "Minutes", "":
        check_units("base", [ColumnDefinition("time", unit=same_unit)], dictionary)
    with pytest.raises(ModelError, match=f"time in {unit}, and .* now has it in minutes"):
        check_units("base", [ColumnDefinition("time", unit=unit)], dictionary)


def publish_unit(ledger, unit):
    dictionary = Dictionary((), (ColumnDefinition("Cost", unit=unit),))
    ledger.commit_entry(DictionaryPublished(ledger.state.dictionary_version, dictionary, "admin"))


@pytest.mark.parametrize("earlier_units", [(), ("",), ("dollars", "cents")])
def test_fit_of_an_earlier_release_is_refused_if_a_column_has_another_unit(earlier_units):
    ledger = Ledger(format_version=3)
    for unit in earlier_units:
        publish_unit(ledger, unit)
    # Such a job recorded its columns without their units.
    constraints = (ColumnDefinition("cost"),) if earlier_units else ()
    ledger.submit_job(task=FitTask(MODEL_TEXT), constraints=constraints)
    ledger.run_step(progress=1.0)
    publish_unit(ledger, "cent")

    def create_analysis():
        ledger.restore_from_snapshot()
        ledger.get_job().estimate = Estimate(1.0, converged=True)
        call = Mock(service=Mock(state=ledger.state))
        call.caller.name = "lab"
        request = ValidationRequest(fit="job")
        return create_task(call, request, request.parse_texts())

    assert create_analysis().fits[0].job_id == "job"
    publish_unit(ledger, "dollars")
    with pytest.raises(ModelError, match=r"cost in cent.*fit the model again"):
        create_analysis()
