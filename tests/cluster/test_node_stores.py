"""A running node and its store: erasures, backups, lost disks and damage."""

import shutil

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.operations import import_diaries
from choiceledger.node.store.diary_store import DiaryStore
from choiceledger.node.store.residents import ResidentRow
from choiceledger.node.store.store_file import HEADER_SIZE
from choiceledger.node.store.store_records import StoreRecords
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import RESIDENT_COUNT


def test_erasure_holds_at_once_and_after_a_lost_disk(start_cluster):
    cluster = start_cluster()
    directory = cluster.layout.get_data_directory("node-1")
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT)
    resident = cluster.connect_resident("r0")
    erase_diary(directory, "r1")
    commit_index = resident.revoke_consent().commit_index
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 2)

    cluster.kill_processes("node-1")
    cluster.replace_directory("node-1", None)
    cluster.start_processes("node-1")  # It imports the original residents file.
    wait_until(lambda: not cluster.run_json("node", "export", directory, "r1")["trips"])
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 2)
    cluster.client.cancel(job_id)
    queries = cluster.list_queries(job_id, "r1")
    assert {each["included"] for each in queries if each["opened_index"] > commit_index} == {False}


def test_node_learns_its_enrolled_keys_after_a_recovery_with_new_ones(start_cluster):
    cluster = start_cluster()
    directory = cluster.layout.get_data_directory("node-1")
    expected = cluster.run_json("node", "residents", directory)
    residents = [
        ResidentRow(each["resident_id"], ("planning",), 1.0) for each in expected["residents"]
    ]
    cluster.kill_processes("node-1")
    for path in (DiaryStore(directory).path, directory / "enrolled-keys.json"):
        path.unlink(missing_ok=True)
    paths = (cluster.model_path.parent / "diaries").glob("node-1.*")
    import_diaries(directory, paths, residents, replace_trips=True)
    assert cluster.run_json("node", "residents", directory) != expected
    cluster.start_processes("node-1")
    wait_until(StoreRecords(directory).read_enrolled_keys)
    keys = [
        each["public_key"] for each in cluster.run_json("node", "residents", directory)["residents"]
    ]
    assert keys == [each["public_key"] for each in expected["residents"]]


def test_outdated_store_stays_out_until_it_is_replaced_and_a_damaged_one_stops(start_cluster):
    cluster = start_cluster()
    directory = cluster.layout.get_data_directory("node-1")
    store = DiaryStore(directory)
    backup = cluster.copy_directory("node-1")
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    erase_diary(directory, "r1")
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 1)

    cluster.kill_processes("node-1")
    shutil.copytree(backup, directory, dirs_exist_ok=True)
    shutil.rmtree(directory / "erased")
    erase_diary(directory, store.load_snapshot().residents[1].resident_id)
    cluster.start_processes("node-1")
    wait_until(lambda: cluster.run_json("node", "status", directory)["is_outdated"])
    assert "Staying out of queries: the diary store" in cluster.read_log("node-1")
    [diary_path] = (cluster.model_path.parent / "diaries").glob("node-1.*")
    assert "--replace" in get_error_line(
        cluster.run_command("node", "import", directory, diary_path)
    )
    cluster.run_json("node", "import", directory, diary_path, "--replace")
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 2)
    cluster.client.cancel(job_id)

    cluster.kill_processes("node-1")
    content = bytearray(store.path.read_bytes())
    content[HEADER_SIZE] ^= 1
    store.path.write_bytes(content)
    cluster.start_processes("node-1")
    cluster.wait_for_exit("node-1")
    assert "is corrupt" in cluster.read_log("node-1").splitlines()[-1]
