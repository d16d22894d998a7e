import asyncio

from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.read_scheduler import ReadScheduler
from choiceledger.transport.handshake_scheduler import DEDICATED_LIMITS

READ_COUNT, ITERATION_COUNT = 1000, 40


class Connection:
    pass


def count_reads_before_revocation(has_queued_connections, reuses_connection=True):
    """The revocation arrives after all the reads, and takes ITERATION_COUNT loop iterations."""
    scheduler, served = ReadScheduler(lambda: has_queued_connections), []
    shared_connection = Connection()

    async def serve_request(request_class, iteration_count=0):
        connection = shared_connection if reuses_connection else Connection()
        await scheduler.wait_for_turn(request_class, connection)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        served.append(request_class)

    async def serve_requests():
        reads = [serve_request(RequestClass.RESIDENT_READ) for _ in range(READ_COUNT)]
        await asyncio.gather(*reads, serve_request(RequestClass.REVOCATION, ITERATION_COUNT))

    asyncio.run(serve_requests())
    assert len(served) == READ_COUNT + 1
    return served.index(RequestClass.REVOCATION)


def test_revocation_overtakes_a_backlog_of_reads():
    assert count_reads_before_revocation(False) < READ_COUNT / 2


def test_reads_continue_at_a_lower_rate_than_queued_handshakes():
    assert 1 < count_reads_before_revocation(True) / ITERATION_COUNT < DEDICATED_LIMITS.batch_size


def test_only_first_reads_of_connections_are_limited_to_one_per_iteration():
    first_read_count = count_reads_before_revocation(False, reuses_connection=False)
    assert ITERATION_COUNT / 2 < first_read_count <= ITERATION_COUNT
    assert count_reads_before_revocation(False) > 4 * ITERATION_COUNT
