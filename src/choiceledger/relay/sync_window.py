"""Flow control for nodes' sync requests.

Nodes repeat a request until it is answered. Forwarding every repeat would swamp the leader just
when it is busiest, so requests wait here and only a window of them is outstanding at the leader.
"""

from choiceledger.protocol.sync import RelayedSyncRequest, SyncRequest

# The window admits a whole relay's requests without statements, as after a change of leader.
_WINDOW_BYTES = 32 * 1024
_REQUEST_OVERHEAD_BYTES = 256
_REPLY_TIMEOUT_MS = 3000


class SyncWindow:
    """Holds at most one waiting and one outstanding request per node."""

    def __init__(self) -> None:
        self._waiting: dict[str, SyncRequest] = {}
        self._outstanding: dict[str, tuple[SyncRequest, float]] = {}
        self._outstanding_bytes = 0

    def add_request(self, node_name: str, request: SyncRequest) -> None:
        outstanding = self._outstanding.get(node_name)
        if outstanding is None or outstanding[0].request_id != request.request_id:
            self._waiting[node_name] = request

    def release_request(self, node_name: str) -> None:
        if outstanding := self._outstanding.pop(node_name, None):
            self._outstanding_bytes -= _measure_request(outstanding[0])

    def expire_requests(self, now_ms: float) -> None:
        for node_name, (_, sent_ms) in list(self._outstanding.items()):
            if now_ms > sent_ms + _REPLY_TIMEOUT_MS:
                self.release_request(node_name)

    def take_requests(self, now_ms: float) -> list[RelayedSyncRequest]:
        """Return the waiting requests that the window now admits, oldest first."""
        admitted = []
        while self._waiting and self._outstanding_bytes < _WINDOW_BYTES:
            node_name = next(iter(self._waiting))
            request = self._waiting.pop(node_name)
            self.release_request(node_name)
            self._outstanding[node_name] = request, now_ms
            self._outstanding_bytes += _measure_request(request)
            admitted.append(RelayedSyncRequest(node_name, request))
        return admitted


def _measure_request(request: SyncRequest) -> int:
    return _REQUEST_OVERHEAD_BYTES + request.entry_size + request.lookup_size
