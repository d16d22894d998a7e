"""`unauthenticated` is final for a client, so one operator's wrong clock must not cause it."""

import time
from unittest.mock import Mock

import pytest

from choiceledger.operator.http.endpoint import Endpoint
from choiceledger.operator.http.errors import HttpError
from choiceledger.transport.identity import Role
from tests.transport.support import CredentialFactory


def test_certificate_expires_by_the_agreed_time(tmp_path, monkeypatch):
    credentials = CredentialFactory(tmp_path).issue_credentials(Role.RESEARCHER, "lab")
    service, request, now = Mock(credentials=credentials), Mock(headers={}), time.time()
    request.get_extra_info().getpeercert.return_value = credentials.certificate_der
    endpoint = Endpoint(service, Mock(roles={Role.RESEARCHER}), {}, Mock(), Mock())

    def authorize_caller(own_time, agreed_time):
        monkeypatch.setattr(time, "time", lambda: own_time)
        service.get_time_ms.return_value = 1000 * agreed_time
        return endpoint._authorize_caller(request)

    assert authorize_caller(now + 2 * 86_400, now).name == "lab"
    with pytest.raises(HttpError, match="has expired"):
        authorize_caller(now, now + 2 * 86_400)
