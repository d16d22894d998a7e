"""A record that covers many jobs is read without blocking the event loop, as of one index."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from choiceledger.api.residents import JobRange
from choiceledger.operator.http.documents.resident_records import create_resident_record
from tests.ledger.harness import Ledger, get_key

JOB_IDS = [f"job-{index}" for index in range(20)]


def create_ledger():
    ledger = Ledger()
    for job_id in JOB_IDS:
        ledger.submit_job(job_id, rho_units=2)
        ledger.run_step(job_id, rho_units=1, progress=0.5 if job_id == "job-0" else 1.0)
    return ledger, SimpleNamespace(state=ledger.state, get_time_ms=lambda: 0)


def test_record_ignores_what_commits_while_it_is_read():
    ledger, service = create_ledger()

    async def read_during_step():
        read = asyncio.create_task(create_resident_record(service, get_key(0), JobRange()))
        await asyncio.sleep(0)
        assert not read.done()
        ledger.run_step("job-0", rho_units=1, progress=1.0)
        return await read

    record = asyncio.run(read_during_step())
    assert [study.job_id for study in record.studies] == JOB_IDS[::-1]
    assert [study.state for study in record.studies] == ["finished"] * 19 + ["running"]
    assert len({study.charged_fraction for study in record.studies}) == 1


def test_pages_add_up_to_the_record_although_jobs_are_submitted_between_them():
    ledger, service = create_ledger()

    def read_record(*job_range):
        return asyncio.run(create_resident_record(service, get_key(0), JobRange(*job_range)))

    expected = read_record()
    assert expected.earlier_job_count == 0
    assert read_record(2**70, 2**70) == expected
    assert (read_record(0).studies, read_record(0).earlier_job_count) == ((), 20)
    pages = [read_record(7)]
    while pages[-1].earlier_job_count:
        ledger.submit_job(f"later-{len(pages)}", rho_units=2)
        pages.append(read_record(7, pages[-1].earlier_job_count))
    assert [len(page.studies) for page in pages] == [7, 7, 6]
    assert sum((page.studies for page in pages), ()) == expected.studies
    assert {page.epsilon_spent for page in pages} == {expected.epsilon_spent}


def test_page_reads_only_its_jobs_and_does_not_wait_for_long_records():
    ledger, service = create_ledger()
    archive = ledger.state.jobs.archive

    async def read_beside_long_records():
        reads = asyncio.gather(
            *(create_resident_record(service, get_key(0), JobRange()) for _ in range(3))
        )
        await asyncio.sleep(0)
        with mock.patch.object(
            archive, "find_participation", wraps=archive.find_participation
        ) as spy:
            await create_resident_record(service, get_key(1), JobRange(5))
        await reads
        return spy.call_count

    assert asyncio.run(read_beside_long_records()) == 5
