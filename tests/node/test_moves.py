"""Residents keep their diaries, erasures and records through renames, splits and merges."""

import shutil

import msgspec
import pytest

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.importer.roster.recovery import ImportHistoryGuard
from choiceledger.ledger import entries
from choiceledger.node.store.exports import export_residents, format_records
from choiceledger.node.store.residents import ResidentRow
from tests.cluster.harness import run_command
from tests.node.consortium import Consortium
from tests.node.hosts import Host
from tests.node.modelled_hosts import ModelledHosts


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    return ModelledHosts(tmp_path, Consortium(monkeypatch))


@pytest.mark.parametrize("seed", [*range(12), 199, 235])
def test_queries_use_exactly_the_current_diaries(tmp_path, monkeypatch, seed):
    hosts = ModelledHosts(tmp_path, Consortium(monkeypatch, seed=seed), seed)
    hosts.consortium.loss_probability = 0.1 * (seed % 2)
    for resident_count in (3, 8, 14):
        hosts.found_node(resident_count)
    hosts.check_completeness()
    operations = {
        hosts.add_week: 4,
        lambda name: hosts.add_residents(name, 2): 1,
        lambda name: hosts.add_residents(name, 0, 2): 2,
        hosts.erase_resident: 2,
        hosts.erase_unenrolled_resident: 1,
        hosts.take_backup: 4,
        hosts.lose_disk: 2,
        hosts.rename_node: 5,
        hosts.split_node: 2,
        hosts.merge_node: 2,
        lambda name: hosts.merge_node(name, is_partial=True): 2,
        hosts.replace_diaries: 1,
        lambda _: hosts.consortium.restore_from_snapshot(): 1,
    }
    for operation in hosts.generator.choices(list(operations), list(operations.values()), k=30):
        operation(hosts.generator.choice(list(hosts.resident_ids)))
        # A running node notices an import or an erasure at its next poll or query.
        hosts.consortium.run_rounds(1)
        hosts.check_completeness()


def list_rosters(hosts):
    state = hosts.consortium.state
    return {each.name: set(state.consent.get_roster(each.index)) for each in state.registry.nodes}


def replace_node(hosts, earlier_name, is_declared=True):
    """Return a new name for a revoked node's host. Its directory is empty."""
    hosts.consortium.revoke_node(earlier_name)
    name = hosts.create_name(hosts.close_node(earlier_name))
    if is_declared:
        hosts.declare_move(earlier_name, name)
    return name


def test_running_node_takes_over_a_larger_one_by_a_plain_import(hosts):
    name, earlier_name = hosts.found_node(2), hosts.found_node(2500)
    hosts.merge_node(earlier_name)
    hosts.check_completeness()
    assert len(list_rosters(hosts)[name]) == 2502


def test_running_node_leaves_out_outdated_copies_and_keeps_its_own_residents(hosts):
    name, earlier_name = hosts.found_node(2), hosts.found_node(5)
    hosts.import_diaries(name, hosts.resident_ids[earlier_name])
    hosts.add_week(earlier_name)
    hosts.consortium.run_rounds()
    successor = replace_node(hosts, earlier_name, is_declared=False)
    hosts.declare_move(earlier_name, name, hosts.resident_ids[successor])
    hosts.check_safety()
    hosts.add_week(name)
    hosts.consortium.run_rounds()
    assert hosts.consortium.read_used_diaries(name).keys() == set(hosts.resident_ids[name])
    host = Host(hosts.directory / name)
    assert ImportHistoryGuard(host.directory, host.store.load_snapshot()).has_outdated_diaries
    hosts.declare_move(earlier_name, successor)
    hosts.import_diaries(successor, replace_trips=True)
    hosts.start_node(successor)
    assert list_rosters(hosts)[successor] == set(hosts.resident_ids[successor])
    assert not ImportHistoryGuard(host.directory, host.store.load_snapshot()).has_outdated_diaries


def test_weekly_import_into_a_store_that_never_ran_is_no_takeover(hosts):
    earlier_name = hosts.found_node(3)
    hosts.add_week(earlier_name)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name)
    weeks = {each: hosts.weeks[each][-1:] for each in hosts.resident_ids[name]}
    new_ids = hosts.add_residents(name, 1)
    hosts.import_weeks(name, weeks)
    hosts.start_node(name)
    assert list_rosters(hosts)[name] == set(new_ids)


@pytest.mark.parametrize("is_in_service", [False, True])
@pytest.mark.parametrize("has_residents_file", [False, True])
def test_replacement_takes_no_resident_whom_it_omits(hosts, is_in_service, has_residents_file):
    earlier_name = hosts.found_node(4)
    resident_ids = hosts.close_node(earlier_name)
    if is_in_service:
        north = hosts.found_node(1)
        hosts.import_diaries(north, resident_ids)
    else:
        north = hosts.create_name()
        shutil.copytree(hosts.directory / earlier_name, hosts.directory / north)
    hosts.resident_ids[north] += resident_ids[2:]
    options = {} if has_residents_file else {"residents": []}
    hosts.import_diaries(north, replace_trips=True, **options)
    hosts.add_week(north)
    hosts.erase_resident(north)
    hosts.consortium.run_rounds()
    hosts.consortium.revoke_node(earlier_name)
    hosts.start_node(north)
    south = hosts.create_name(resident_ids[:2])
    hosts.declare_move(earlier_name, north, resident_ids)
    hosts.check_safety()
    assert list_rosters(hosts)[north].isdisjoint(resident_ids)
    hosts.declare_move(earlier_name, south)
    hosts.import_diaries(south, replace_trips=True)
    hosts.start_node(south)
    hosts.check_completeness()


def test_rename_waits_for_the_hosts_word_on_trips_that_the_earlier_name_discarded(hosts, caplog):
    earlier_name = hosts.found_node(3)
    resident_ids = hosts.resident_ids[earlier_name]
    hosts.import_diaries(earlier_name, resident_ids[1:], replace_trips=True, residents=[])
    hosts.weeks[resident_ids[0]] = []
    hosts.check_completeness()
    name = replace_node(hosts, earlier_name, is_declared=False)
    shutil.copytree(hosts.directory / earlier_name, hosts.directory / name)
    hosts.start_node(name)
    assert not list_rosters(hosts)[name]
    assert f"lacks 1 of the diaries of the move from {earlier_name}" in caplog.messages[-1]
    run_command("node", "import", hosts.directory / name, "--allow-empty-diaries")
    hosts.check_completeness()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_rename_needs_only_the_directory(hosts, is_replaced):
    earlier_name = hosts.found_node(3)
    hosts.add_residents(earlier_name, 0, 2)
    if is_replaced:
        hosts.replace_diaries(earlier_name)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name, is_declared=False)
    shutil.copytree(hosts.directory / earlier_name, hosts.directory / name)
    hosts.add_week(name)
    hosts.start_node(name)
    hosts.check_completeness()


def test_other_store_takes_nobody_until_the_move_is_declared(hosts, caplog):
    earlier_name = hosts.found_node(3)
    name = replace_node(hosts, earlier_name, is_declared=False)
    hosts.import_diaries(name, replace_trips=True)
    hosts.start_node(name)
    assert not list_rosters(hosts)[name]
    assert f"`choiceledger consortium move {earlier_name} {name}`" in caplog.messages[-1]
    hosts.declare_move(earlier_name, name)
    hosts.check_completeness()


def start_split(hosts, south_has_trips=True, is_replaced_first=False, **options):
    """Return the names of both halves. North runs in the old directory, and south has none yet."""
    earlier_name = hosts.create_name()
    resident_ids = hosts.add_residents(earlier_name, *((4, 0) if south_has_trips else (2, 2)))
    hosts.start_node(earlier_name)
    north, south = hosts.create_name(resident_ids[:2]), hosts.create_name(resident_ids[2:])
    if not is_replaced_first:
        hosts.consortium.revoke_node(earlier_name)
    hosts.import_diaries(earlier_name, resident_ids[:2], replace_trips=True, **options)
    hosts.consortium.run_rounds()
    hosts.close_node(earlier_name)
    hosts.consortium.revoke_node(earlier_name)
    shutil.copytree(hosts.directory / earlier_name, hosts.directory / north)
    hosts.declare_move(earlier_name, south)
    hosts.declare_move(earlier_name, north)
    hosts.start_node(north)
    hosts.weeks |= {each: [0] for each in resident_ids[2:]}
    return north, south


def finish_split(hosts, south):
    hosts.import_diaries(south, replace_trips=True)
    hosts.start_node(south)
    hosts.check_completeness()


def test_split_may_replace_the_diaries_before_the_revocation(hosts):
    finish_split(hosts, start_split(hosts, is_replaced_first=True)[1])


def test_split_without_a_residents_file_leaves_residents_who_had_no_trips(hosts):
    finish_split(hosts, start_split(hosts, south_has_trips=False, residents=[])[1])


def test_split_without_a_residents_file_may_precede_the_revocation(hosts):
    finish_split(hosts, start_split(hosts, is_replaced_first=True, residents=[])[1])


@pytest.mark.parametrize("origin", ["after split", "before split"])
@pytest.mark.parametrize("is_split_finished", [False, True])
def test_saved_residents_do_not_take_the_other_half_of_a_split(hosts, is_split_finished, origin):
    north, south = start_split(hosts)
    if is_split_finished:
        finish_split(hosts, south)
    hosts.lose_disk(north, origin)
    if is_split_finished:
        south = replace_node(hosts, south)
        hosts.check_safety()
    finish_split(hosts, south)


@pytest.mark.parametrize("origin", ["after split", "before split"])
def test_recovered_node_takes_only_its_part_of_a_second_split(hosts, origin):
    north, south = start_split(hosts)
    finish_split(hosts, south)
    hosts.lose_disk(north, origin)
    north_id, west_id = hosts.close_node(south)
    hosts.consortium.revoke_node(south)
    hosts.declare_move(south, north, [north_id])
    hosts.import_diaries(north, [north_id])
    hosts.resident_ids[north].append(north_id)
    hosts.consortium.run_rounds()
    assert north_id in list_rosters(hosts)[north]
    assert west_id not in list_rosters(hosts)[north]


def test_saved_residents_of_both_halves_can_be_concatenated(hosts):
    north, south = start_split(hosts)
    hosts.import_diaries(south, replace_trips=True)
    rows = [
        export_residents(Host(hosts.directory / name).store.load_snapshot())
        for name in (north, south)
    ]
    for first, second in (rows, rows[::-1]):
        path = Host(hosts.directory / "files").write_file(format_records(first + second), "all.csv")
        assert [each.is_omitted for each in read_residents(path)] == [False] * 4


def test_saved_residents_mark_the_other_half_of_a_split(hosts):
    north, south = start_split(hosts)
    rows = hosts.save_residents(north)
    assert [each.resident_id for each in rows if each.is_omitted] == hosts.resident_ids[south]
    assert [each.trip_count for each in rows] == [1, 1, None, None]


@pytest.mark.parametrize("has_trip_counts", [False, True])
@pytest.mark.parametrize("origin", ["rebuilt", "directory"])
def test_replacement_is_refused_if_it_lacks_one_listed_diary(hosts, origin, has_trip_counts):
    earlier_name = hosts.found_node(24)
    rows, resident_ids = hosts.save_residents(earlier_name), hosts.resident_ids[earlier_name]
    if not has_trip_counts:
        rows = [msgspec.structs.replace(each, trip_count=None) for each in rows]
    name = hosts.create_name() if origin == "rebuilt" else earlier_name
    store = Host(hosts.directory / name).store
    expected_counter = store.read_import_counter()
    options = {"residents": rows, "replace_trips": True}
    with pytest.raises(InputError, match=f"no trips of 1 listed .* such as '{resident_ids[0]}'"):
        hosts.import_diaries(name, resident_ids[1:], **options)
    assert store.read_import_counter() == expected_counter
    hosts.import_diaries(name, resident_ids[1:], allow_empty_diaries=True, **options)
    assert hosts.save_residents(name)[0].trip_count == 0


def test_recovered_node_stays_out_until_it_has_the_diaries_that_its_residents_had(hosts, caplog):
    name = hosts.found_node(3)
    hosts.add_residents(name, 0, 1)
    rows, resident_ids = hosts.save_residents(name), hosts.resident_ids[name]
    hosts.consortium.stop_node(name)
    shutil.rmtree(hosts.directory / name)
    hosts.import_diaries(name, [], residents=rows)
    hosts.import_diaries(name, resident_ids[1:], replace_trips=True, residents=[])
    hosts.start_node(name)
    assert hosts.consortium.get_readiness(name) is None
    assert f"lacks saved trips of 1 residents, such as '{resident_ids[0]}'" in caplog.messages[-1]
    assert (
        "that there are no more): 1" in run_command("node", "status", hosts.directory / name).stdout
    )
    hosts.import_diaries(name, resident_ids[:1], residents=[])
    hosts.check_completeness()


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("is_confirmed", [False, True])
def test_recovery_in_batches_answers_only_after_the_last(hosts, has_backup, is_confirmed):
    name = hosts.found_node(3)
    hosts.take_backup(name)
    hosts.add_week(name)
    hosts.consortium.run_rounds()
    rows, weeks = hosts.save_residents(name), dict(hosts.weeks)
    hosts.consortium.stop_node(name)
    shutil.rmtree(hosts.directory / name)
    if has_backup:
        shutil.copytree(hosts.backups[name], hosts.directory / name)
    first, second = ({each: [values[index]] for each, values in weeks.items()} for index in (0, 1))
    hosts.import_weeks(name, first, residents=rows, replace_trips=True, batch_name="first")
    hosts.start_node(name)
    assert hosts.consortium.get_readiness(name) is None
    if is_confirmed:
        hosts.weeks = first
        run_command("node", "import", hosts.directory / name, "--allow-empty-diaries")
    else:
        hosts.import_weeks(name, second, residents=[], batch_name="second")
    hosts.check_completeness()


def test_recovery_without_the_saved_keys_is_checked_for_enrolled_residents(hosts):
    name = hosts.found_node(24)
    resident_ids = hosts.resident_ids[name]
    rows = [ResidentRow(each, (), 1.0) for each in resident_ids]
    Host(hosts.directory / name).store.path.unlink()
    with pytest.raises(InputError, match="no trips of 12 listed"):
        hosts.import_diaries(name, resident_ids[:12], replace_trips=True, residents=rows)


def test_confirmed_empty_diaries_do_not_admit_an_export_without_trips(hosts):
    name, options = hosts.create_name(), {"replace_trips": True, "allow_empty_diaries": True}
    resident_ids = hosts.add_residents(name, 2, 2)
    with pytest.raises(InputError, match="would discard every diary"):
        hosts.import_weeks(name, dict.fromkeys(resident_ids, ()), **options)
    hosts.import_diaries(name, resident_ids[2:], **options)


def test_recovery_accepts_the_later_trips_of_recruits_whom_a_replacement_omitted(hosts):
    name = hosts.found_node(3)
    hosts.add_residents(name, 0, 2)
    hosts.consortium.run_rounds()
    hosts.import_diaries(name, hosts.resident_ids[name][:3], replace_trips=True)
    rows = hosts.save_residents(name)
    hosts.add_week(name)
    hosts.consortium.stop_node(name)
    shutil.rmtree(hosts.directory / name)
    hosts.import_diaries(name, replace_trips=True, residents=rows)
    hosts.start_node(name)
    hosts.check_completeness()


@pytest.mark.parametrize("is_in_service", [False, True])
@pytest.mark.parametrize("north_count, south_count", [(10, 10), (40, 20), (40, 1)])
def test_wrongly_listed_residents_do_not_move_without_their_diaries(
    hosts, north_count, south_count, is_in_service
):
    """The host lists the other half in a second file, and the administrator assigns it too."""
    earlier_name = hosts.found_node(north_count + south_count)
    north = hosts.found_node(1) if is_in_service else hosts.create_name()
    rows, south = hosts.save_residents(earlier_name), replace_node(hosts, earlier_name, False)
    resident_ids = hosts.resident_ids[south]
    hosts.resident_ids[north] += resident_ids[:north_count]
    hosts.resident_ids[south] = resident_ids[north_count:]
    hosts.import_diaries(north, resident_ids[:north_count], replace_trips=not is_in_service)
    hosts.import_diaries(north, [], residents=rows[north_count:])
    hosts.declare_move(earlier_name, north, resident_ids)
    hosts.start_node(north)
    assert list_rosters(hosts)[north].isdisjoint(resident_ids)
    hosts.declare_move(earlier_name, south)
    finish_split(hosts, south)


def test_move_waits_for_every_week_of_the_diaries(hosts, caplog):
    name, earlier_name = hosts.found_node(1), hosts.found_node(3)
    hosts.add_week(earlier_name)
    hosts.consortium.run_rounds()
    rows, resident_ids = hosts.save_residents(earlier_name), hosts.close_node(earlier_name)
    hosts.consortium.revoke_node(earlier_name)
    hosts.declare_move(earlier_name, name, resident_ids)
    hosts.import_weeks(name, {x: hosts.weeks[x][:1] for x in resident_ids}, residents=rows)
    hosts.check_safety()
    assert f"lacks 3 of the diaries of the move from {earlier_name}" in caplog.messages[-1]
    hosts.import_weeks(name, {x: hosts.weeks[x][1:] for x in resident_ids}, residents=[])
    hosts.resident_ids[name] += resident_ids
    hosts.check_completeness()


def test_move_by_a_plain_import_does_not_show_that_all_diaries_are_empty(hosts):
    def list_statements(trip_count):
        earlier_name = hosts.create_name()
        hosts.add_residents(earlier_name, trip_count, 3 - trip_count)
        hosts.start_node(earlier_name)
        name, rows = hosts.found_node(1), hosts.save_residents(earlier_name)
        resident_ids, start = hosts.close_node(earlier_name), len(hosts.consortium.payloads)
        hosts.import_diaries(name, resident_ids, residents=rows)
        hosts.consortium.revoke_node(earlier_name)
        hosts.declare_move(earlier_name, name, resident_ids)
        hosts.consortium.run_rounds()
        hosts.consortium.stop_node(name)
        assert list_rosters(hosts)[name] > set(resident_ids)
        return [
            type(entries.decode_node_statement(each.message))
            for each in map(entries.decode_entry, hosts.consortium.payloads[start:])
            if isinstance(each, entries.NodeSigned)
        ]

    assert list_statements(0) == list_statements(1)


def test_new_residents_and_known_empty_diaries_need_no_confirmation(hosts):
    name, weeks = hosts.create_name(), {f"r{index}": [0] * (index < 2) for index in range(30)}
    for replace_trips in (False, False, True):
        hosts.import_weeks(name, weeks, new_key_ids=weeks, replace_trips=replace_trips)
    assert len(Host(hosts.directory / name).read_column("week")) == 2


@pytest.mark.parametrize("is_revoked_first", [False, True])
def test_erasure_of_the_only_diary_with_trips_does_not_stop_a_move(hosts, is_revoked_first):
    earlier_name = hosts.create_name()
    erased_id, _ = hosts.add_residents(earlier_name, 1, 1)
    hosts.start_node(earlier_name)
    name = hosts.create_name(hosts.close_node(earlier_name))
    hosts.import_diaries(name, replace_trips=True)
    hosts.erase_resident(name, erased_id)
    if not is_revoked_first:
        hosts.start_node(name)
        hosts.consortium.stop_node(name)
    hosts.consortium.revoke_node(earlier_name)
    hosts.declare_move(earlier_name, name)
    hosts.start_node(name)
    hosts.check_completeness()
    name = replace_node(hosts, name)
    hosts.import_diaries(name, replace_trips=True)
    hosts.start_node(name)
    hosts.check_completeness()


def test_backup_from_before_the_first_trips_takes_nobody_by_a_weekly_import(hosts):
    earlier_name = hosts.create_name()
    hosts.add_residents(earlier_name, 0, 2)
    hosts.start_node(earlier_name)
    hosts.take_backup(earlier_name)
    hosts.add_week(earlier_name)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name)
    shutil.copytree(hosts.backups[earlier_name], hosts.directory / name)
    hosts.add_week(name)
    hosts.start_node(name)
    assert not list_rosters(hosts)[name]


def test_node_takes_back_the_half_that_it_omitted_by_a_plain_import(hosts):
    _, south = start_split(hosts)
    finish_split(hosts, south)
    hosts.merge_node(south)
    hosts.check_completeness()


@pytest.mark.parametrize("trip_count", [0, 2])
@pytest.mark.parametrize("origin", ["directory", "rebuilt", "merged", "trips only"])
def test_move_does_not_show_whose_diary_is_empty(hosts, origin, trip_count):
    earlier_name = hosts.create_name()
    resident_ids = hosts.add_residents(earlier_name, trip_count, 4 - trip_count)
    hosts.start_node(earlier_name)
    if origin == "merged":
        name = hosts.found_node(1)
        hosts.merge_node(earlier_name)
    else:
        name = replace_node(hosts, earlier_name)
        if origin != "rebuilt":
            shutil.copytree(hosts.directory / earlier_name, hosts.directory / name)
        if origin != "directory":
            options = {"residents": []} if origin == "trips only" else {}
            hosts.import_diaries(name, replace_trips=True, **options)
        hosts.start_node(name)
    hosts.check_safety()
    assert list_rosters(hosts)[name] >= set(resident_ids)


def test_backup_takes_no_resident_whom_a_later_week_added(hosts):
    earlier_name = hosts.found_node(2)
    hosts.take_backup(earlier_name)
    [resident_id] = hosts.add_residents(earlier_name, 1)
    hosts.add_week(earlier_name)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name)
    shutil.copytree(hosts.backups[earlier_name], hosts.directory / name)
    hosts.import_weeks(name, {resident_id: hosts.weeks[resident_id][-1:]})
    hosts.start_node(name)
    assert hosts.consortium.get_readiness(name) is None
    with pytest.raises(InputError, match="store is outdated"):
        hosts.add_week(name)


@pytest.mark.parametrize("is_revoked_first", [False, True])
def test_erasure_under_one_new_name_binds_the_next(hosts, is_revoked_first):
    first_name = hosts.found_node(3)
    second_name = replace_node(hosts, first_name)
    hosts.import_diaries(second_name, replace_trips=True)
    hosts.erase_resident(second_name)
    hosts.start_node(second_name)
    name = hosts.create_name(hosts.close_node(second_name))
    hosts.import_diaries(name, replace_trips=True)
    if not is_revoked_first:
        hosts.start_node(name)
        hosts.consortium.stop_node(name)
    hosts.consortium.revoke_node(second_name)
    hosts.declare_move(first_name, name)
    hosts.declare_move(second_name, name)
    hosts.start_node(name)
    hosts.check_completeness()


def test_erasure_under_a_new_name_outlasts_a_recovery_without_the_saved_keys(hosts):
    name = replace_node(hosts, hosts.found_node(3))
    hosts.import_diaries(name, replace_trips=True)
    hosts.erase_resident(name)
    hosts.start_node(name)
    hosts.consortium.stop_node(name)
    shutil.rmtree(hosts.directory / name)
    hosts.import_diaries(name, new_key_ids=hosts.resident_ids[name], replace_trips=True)
    hosts.start_node(name)
    hosts.check_completeness()


def test_mistaken_copy_that_was_erased_takes_nothing_from_a_renamed_node(hosts):
    other_name, earlier_name = hosts.found_node(2), hosts.found_node(3)
    resident_id = hosts.resident_ids[earlier_name][0]
    hosts.import_diaries(other_name, [resident_id])
    erase_diary(hosts.directory / other_name, resident_id)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name)
    hosts.consortium.revoke_node(other_name)
    hosts.resident_ids[name] += hosts.close_node(other_name)
    hosts.declare_move(other_name, name)
    hosts.import_diaries(name, replace_trips=True)
    hosts.start_node(name)
    hosts.check_completeness()


@pytest.mark.parametrize("is_revoked_first", [False, True])
def test_resident_whom_the_saved_keys_lack_gets_no_second_record(hosts, is_revoked_first, caplog):
    earlier_name = hosts.found_node(3)
    name = hosts.create_name(hosts.close_node(earlier_name))
    hosts.import_diaries(name, new_key_ids=hosts.resident_ids[name][2:], replace_trips=True)
    if is_revoked_first:
        hosts.consortium.revoke_node(earlier_name)
    hosts.start_node(name)
    hosts.consortium.revoke_node(earlier_name)
    hosts.declare_move(earlier_name, name)
    hosts.check_safety()
    assert len(hosts.consortium.state.consent) == 3
    assert "has enrolled their identifiers with other keys" in caplog.messages[-1]
    hosts.import_diaries(name, replace_trips=True)
    hosts.check_completeness()


@pytest.mark.parametrize("is_revocation_lost", [False, True])
def test_move_is_repeated_after_a_forced_recovery_has_lost_it(hosts, is_revocation_lost):
    earlier_name, consortium = hosts.found_node(5), hosts.consortium
    entry_count = len(consortium.payloads) + 2 * (not is_revocation_lost)
    name = replace_node(hosts, earlier_name)
    hosts.import_diaries(name, replace_trips=True)
    hosts.erase_resident(name)
    hosts.start_node(name)
    hosts.add_residents(name, 2)
    hosts.add_week(name)
    hosts.erase_resident(name, hosts.list_live_ids(name)[0])
    consortium.run_rounds()
    consortium.force_recovery_of_backup(entry_count)
    consortium.run_rounds(70)
    assert len(consortium.read_used_diaries(name)) == (2 if is_revocation_lost else 5)
    consortium.revoke_node(earlier_name)
    hosts.declare_move(earlier_name, name)
    hosts.check_completeness()
    hosts.lose_disk(name)
    hosts.check_completeness()


def found_conflicting_ids(hosts):
    """Return a node and its diaries. A revoked node has its identifiers, with other keys."""
    earlier_name = hosts.found_node(3)
    name = replace_node(hosts, earlier_name, is_declared=False)
    weeks = {each: [7] for each in hosts.resident_ids[name]}
    hosts.import_weeks(name, weeks, new_key_ids=weeks)
    hosts.consortium.start_node(name, hosts.directory / name)
    hosts.consortium.run_rounds()
    return name, weeks


@pytest.mark.parametrize("replace_trips", [False, True])
def test_takeover_of_other_people_with_equal_identifiers_is_refused(hosts, replace_trips):
    name, _ = found_conflicting_ids(hosts)
    with pytest.raises(InputError, match="may be another person") as error:
        hosts.import_diaries(name, replace_trips=replace_trips)
    assert "--replace" not in str(error.value)


def test_other_peoples_diaries_on_an_empty_disk_stay_out_of_queries(hosts):
    name, weeks = found_conflicting_ids(hosts)
    hosts.consortium.stop_node(name)
    shutil.rmtree(hosts.directory / name)
    hosts.import_diaries(name, replace_trips=True)
    erase_diary(hosts.directory / name, hosts.resident_ids[name][0])
    hosts.consortium.start_node(name, hosts.directory / name)
    for _ in range(2):
        hosts.consortium.run_rounds()
        assert hosts.consortium.read_used_diaries(name) == {}
        hosts.import_weeks(name, weeks, new_key_ids=weeks)
    assert not hosts.consortium.state.registry.get_erased_rows().size


def test_unrelated_node_may_reuse_a_revoked_nodes_identifiers(hosts):
    name, weeks = found_conflicting_ids(hosts)
    assert hosts.consortium.read_used_diaries(name) == weeks


@pytest.mark.parametrize("format_version", [3, 4])
def test_waiting_node_appends_nothing_and_moves_its_residents_after_an_upgrade(
    tmp_path, monkeypatch, format_version
):
    hosts = ModelledHosts(tmp_path, Consortium(monkeypatch, format_version=format_version))
    earlier_name = hosts.found_node(3)
    name = replace_node(hosts, earlier_name, is_declared=False)
    shutil.copytree(hosts.directory / earlier_name, hosts.directory / name)
    hosts.add_residents(name, 1)
    hosts.start_node(name)
    entry_count = len(hosts.consortium.payloads)
    hosts.consortium.run_rounds(100)
    assert len(hosts.consortium.read_used_diaries(name)) == 1
    assert len(hosts.consortium.payloads) == entry_count
    hosts.consortium.propose(entries.FormatUpgraded(entries.FORMAT_VERSION, 0))
    hosts.consortium.run_rounds(100)
    hosts.check_completeness()
