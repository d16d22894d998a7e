"""Runs one HTTP process of an operator."""

import contextlib
import gc
import socket
import sys

from choiceledger.consensus.storage import StorageError
from choiceledger.ledger.jobs.archive import ArchiveError
from choiceledger.ledger.outcomes import RejectedError
from choiceledger.operator.http.messages import HttpSettings, RemoteCall
from choiceledger.operator.http.server import serve_http
from choiceledger.operator.http.service import HttpService
from choiceledger.operator.runtime.channel import Channel
from choiceledger.operator.runtime.coroutines import run_until_first_exit

# Above the objects of the reads that wait for one barrier. The default of 700 costs 10% more CPU.
_COLLECTION_THRESHOLD = 20_000
# While the background thread parses a model, the event loop waits this long after each system call.
_SWITCH_INTERVAL_SECONDS = 0.0005


async def run_http_process(connection: socket.socket) -> None:
    """Run until the consensus process closes connection."""
    channel = Channel()
    messages = channel.receive_messages(connection)
    settings = await anext(messages, None)
    if not isinstance(settings, HttpSettings):
        return
    try:
        service = HttpService(settings, channel.send_message)
    except (ArchiveError, StorageError) as error:
        channel.send_message(RemoteCall(0, "report_damage", (error,)))
        await anext(messages, None)
        return

    async def receive_replies() -> None:
        async for reply in messages:
            service.handle_reply(reply)

    async def serve_clients() -> None:
        while not hasattr(service, "view"):
            with contextlib.suppress(RejectedError):
                await service.refresh_view()
        # A full collection that visits every module and resident would stall revocations.
        gc.freeze()
        gc.set_threshold(_COLLECTION_THRESHOLD)
        sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
        await serve_http(service, settings)

    await run_until_first_exit(
        [receive_replies(), service.poll_position(), service.follow_ledger(), serve_clients()]
    )
