from unittest import mock

from choiceledger.operator.workers.client import WorkerClient


def count_ticks_until_kill(client, link):
    link.reset_mock()
    client.send_request(mock.Mock())
    tick_count = 0
    while not link.kill_process.called:
        client.tick()
        tick_count += 1
    client.discard_requests()
    return tick_count


def test_timeout_doubles_for_a_slow_computation_and_recovers_later():
    client = WorkerClient(link := mock.Mock())
    assert [count_ticks_until_kill(client, link) for _ in range(3)] == [500, 1000, 2000]
    for _ in range(50 * 86_400 // 10):
        client.tick()
    assert count_ticks_until_kill(client, link) == 500
