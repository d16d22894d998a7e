import asyncio
import threading
from unittest import mock

import pytest

from choiceledger.api.tasks import FitRequest, TabulationRequest, ValidationRequest
from choiceledger.model.errors import ModelError
from choiceledger.operator.http.documents import job_requests
from choiceledger.operator.http.documents.job_requests import create_task
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routes import job_routes
from choiceledger.tasks.tabulate import table_syntax


@pytest.mark.parametrize("key_part", ["a", '"\u2028"'])
def test_deeply_dotted_key_is_refused_before_it_is_parsed(key_part):
    with pytest.raises(HttpError, match="more than 512 periods"):
        create_task(None, FitRequest(f"{key_part}." * 10_000 + "a = 1"))


def test_limit_on_periods_applies_to_each_line():
    model_text = ("# " + "." * 512 + "\n") * 10
    assert create_task(None, FitRequest(model_text)).model_text == model_text


@pytest.mark.parametrize(
    "task", [TabulationRequest(("count by a",)), ValidationRequest("fit", ("a",))]
)
def test_tables_are_not_parsed_on_the_event_loop(monkeypatch, task):
    def record_thread(_text):
        raise ModelError(threading.current_thread().name)

    for name in ("parse_table", "parse_segmentation"):
        monkeypatch.setattr(table_syntax, name, record_thread)
    monkeypatch.setattr(job_requests, "_get_fitted_model", mock.Mock())
    request = mock.Mock(task=task, epsilon=1.0, delta=1e-7)
    with pytest.raises(ModelError, match="http-background"):
        asyncio.run(job_routes._create_submission(mock.Mock(), request))
