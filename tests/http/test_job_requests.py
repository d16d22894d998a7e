import pytest

from choiceledger.api.jobs import FitRequest
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.job_requests import create_fit_task


@pytest.mark.parametrize("key_part", ["a", '"\u2028"'])
def test_deeply_dotted_key_is_refused_before_it_is_parsed(key_part):
    with pytest.raises(HttpError, match="more than 512 periods"):
        create_fit_task(None, FitRequest(f"{key_part}." * 10_000 + "a = 1"))


def test_limit_on_periods_applies_to_each_line():
    model_text = ("# " + "." * 512 + "\n") * 10
    assert create_fit_task(None, FitRequest(model_text)).model_text == model_text
