"""Residents keep their diaries, erasures and records through renames, splits and merges."""

import hashlib
import itertools
import random
import shutil

import pytest

from choiceledger.ledger import entries
from choiceledger.node.importer import erase_diary
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.recovery import ImportHistoryGuard
from choiceledger.node.residents import ResidentRow
from tests.node.consortium import Consortium
from tests.node.hosts import Host


def get_key(resident_id):
    return hashlib.sha256(resident_id.encode()).digest()


class ModelledHosts:
    """Hosts and their nodes, with the diaries that queries must use.

    Attributes:
        weeks: by resident, the weeks that an import has confirmed. Each has one trip.
        resident_ids: by node name, the residents of the host, including the erased ones.
        deleted_ids: by node name, other hosts' residents whose copies the host has erased.
        listed_ids: residents whom another host's residents file has listed, without their diaries.
    """

    def __init__(self, directory, consortium, seed=0):
        self.directory, self.consortium, self.generator = directory, consortium, random.Random(seed)
        self.weeks, self.resident_ids, self.deleted_ids, self.backups = {}, {}, {}, {}
        self.erased_ids, self.unenrolled_ids = set(), set()
        self.listed_ids = set()
        self._numbers = itertools.count(1)

    def create_name(self, resident_ids=(), deleted_ids=()):
        name = f"n{next(self._numbers)}"
        self.resident_ids[name], self.deleted_ids[name] = list(resident_ids), set(deleted_ids)
        return name

    def import_weeks(self, name, weeks, new_key_ids=(), **options):
        """The residents file has the saved keys, and is older than every erasure."""
        rows = [f"{each},{week},bus,{week}\n" for each, values in weeks.items() for week in values]
        path = Host(self.directory / "files").write_file(
            "resident_id,trip_id,choice,week\n" + "".join(rows), f"{next(self._numbers)}.csv"
        )
        residents = [
            ResidentRow(each, (), 1.0, public_key=None if each in new_key_ids else get_key(each))
            for each in weeks
        ]
        options.setdefault("residents", residents)
        Host(self.directory / name).import_files(path, mapping='verified = ["week"]', **options)

    def import_diaries(self, name, resident_ids=None, **options):
        resident_ids = self.resident_ids[name] if resident_ids is None else resident_ids
        self.import_weeks(name, {each: self.weeks[each] for each in resident_ids}, **options)

    def add_residents(self, name, resident_count, empty_diary_count=0):
        diaries = [[0]] * resident_count + [[]] * empty_diary_count
        weeks = {f"r{next(self._numbers)}.": diary for diary in diaries}
        self.import_weeks(name, weeks)
        self.weeks |= weeks
        self.resident_ids[name] += weeks
        return list(weeks)

    def start_node(self, name):
        self.consortium.start_node(name, self.directory / name)
        self.check_safety()

    def found_node(self, resident_count):
        name = self.create_name()
        self.add_residents(name, resident_count)
        self.start_node(name)
        return name

    def close_node(self, name):
        """Return its residents. The caller revokes the name."""
        self.consortium.stop_node(name)
        return self.resident_ids.pop(name)

    def add_week(self, name):
        week = next(self._numbers)
        self.import_weeks(name, {each: [week] for each in self.resident_ids[name]})
        for each in self.resident_ids[name]:
            self.weeks[each] = [*self.weeks[each], week]

    def erase_resident(self, name, resident_id=None):
        stored = Host(self.directory / name).store.load_snapshot().residents
        stored_ids = {each.resident_id for each in stored}
        # The ledger knows nothing of any other resident, and so cannot keep their erasures.
        stored_ids &= set(self.consortium.state.consent.resident_ids)
        live_ids = [each for each in self.list_live_ids(name) if each in stored_ids]
        if resident_id or len(live_ids) > 1:
            resident_id = resident_id or self.generator.choice(live_ids)
            erase_diary(self.directory / name, resident_id)
            self.erased_ids.add(resident_id)

    def erase_unenrolled_resident(self, name):
        [resident_id] = self.add_residents(name, 1)
        self.erase_resident(name, resident_id)
        self.resident_ids[name].remove(resident_id)
        self.unenrolled_ids.add(resident_id)

    def take_backup(self, name):
        path = self.directory / f"backup{next(self._numbers)}"
        self.backups[name] = shutil.copytree(self.directory / name, path)

    def lose_disk(self, name):
        """Like `node residents`, the saved file also lists residents whom a split has omitted."""
        stored = Host(self.directory / name).store.load_snapshot().residents
        saved_ids = [each.resident_id for each in stored if not each.is_erased]
        weeks = {each: self.weeks[each] for each in self.resident_ids[name]}
        self.listed_ids.update(saved_ids - weeks.keys())
        self.consortium.stop_node(name)
        shutil.rmtree(self.directory / name)
        self.import_weeks(name, dict.fromkeys(saved_ids, ()) | weeks, replace_trips=True)
        self.start_node(name)

    def rename_node(self, earlier_name):
        draw = self.generator.random
        name = self.create_name(self.close_node(earlier_name), self.deleted_ids[earlier_name])
        origin = self.generator.choice(["directory", "rebuilt", "backup", "weekly"])
        if origin == "backup" and earlier_name in self.backups:
            shutil.copytree(self.backups[earlier_name], self.directory / name)
        elif origin == "weekly":
            self.import_weeks(
                name, {each: self.weeks[each][-1:] for each in self.resident_ids[name]}
            )
        elif origin == "rebuilt":
            self.import_diaries(name, replace_trips=True)
        else:
            shutil.copytree(self.directory / earlier_name, self.directory / name)
        if draw() < 0.4:
            self.add_residents(name, self.generator.choice([1, 20]))
        if draw() < 0.4:
            self.erase_resident(name)
        if is_revoked_first := draw() < 0.5:
            self.consortium.revoke_node(earlier_name)
            self.check_safety()
        self.start_node(name)
        if not is_revoked_first:
            self.consortium.revoke_node(earlier_name)
            self.check_safety()
        if origin in ("backup", "weekly"):
            self.import_diaries(name, replace_trips=True)

    def split_node(self, earlier_name):
        if len(live_ids := self.list_live_ids(earlier_name)) < 2:
            return
        east_ids = live_ids[: len(live_ids) // 2]
        if is_replaced_first := self.generator.random() < 0.25:
            self.import_diaries(earlier_name, east_ids, replace_trips=True)
            self.consortium.run_rounds()
        resident_ids = self.close_node(earlier_name)
        self.consortium.revoke_node(earlier_name)
        parts = [east_ids, [each for each in resident_ids if each not in east_ids]]
        names = [self.create_name(part, self.deleted_ids[earlier_name]) for part in parts]
        for name, other_ids in zip(names, parts[::-1], strict=True):
            origins = ["own files", "all files", "directory", "replaced", "trips only"]
            origin = self.generator.choice(origins[:2] if is_replaced_first else origins)
            if is_replaced_first and name == names[0]:
                origin = "replaced first"
            if origin not in ("own files", "all files"):
                shutil.copytree(self.directory / earlier_name, self.directory / name)
            if origin not in ("directory", "replaced first"):
                imported_ids = resident_ids if origin == "all files" else None
                options = {"residents": []} if origin == "trips only" else {}
                self.import_diaries(name, imported_ids, replace_trips=True, **options)
            for each in other_ids if origin in ("all files", "directory") else ():
                erase_diary(self.directory / name, each)
                self.deleted_ids[name].add(each)
        for name in self.generator.sample(names, 2):
            self.start_node(name)

    def merge_node(self, earlier_name):
        names = [
            name
            for name in self.resident_ids
            if name != earlier_name
            and self.deleted_ids[name].isdisjoint(self.resident_ids[earlier_name])
        ]
        if names:
            name, resident_ids = self.generator.choice(names), self.close_node(earlier_name)
            if self.listed_ids.intersection(resident_ids):
                self.import_diaries(
                    name, [*self.resident_ids[name], *resident_ids], replace_trips=True
                )
            else:
                self.import_diaries(name, resident_ids)
            self.resident_ids[name] += resident_ids
            if self.generator.random() < 0.5:
                self.check_safety()
            self.consortium.revoke_node(earlier_name)

    def list_live_ids(self, name):
        return [each for each in self.resident_ids[name] if each not in self.erased_ids]

    def check_safety(self):
        """No query uses an outdated, erased or other host's diary, and nobody has two records."""
        for _ in range(14):
            self.consortium.run_rounds(1)
            for name in self.consortium.drivers:
                used = self.consortium.read_used_diaries(name)
                assert used.keys() - self.list_live_ids(name) == set(), name
                assert used == {each: self.weeks[each] for each in used}, name
        enrolled_ids = self.consortium.state.consent.resident_ids
        assert len(enrolled_ids) == len(set(enrolled_ids))
        assert not any(
            each.encode() in payload
            for each in self.unenrolled_ids
            for payload in self.consortium.payloads
        )

    def check_completeness(self):
        """Queries use every diary, and no store has an erased one."""

        def read_diaries(name):
            stored = Host(self.directory / name).read_trips()
            stored_ids = {each for each, trips in stored.items() if trips}
            used = self.consortium.read_used_diaries(name)
            return {each: weeks for each, weeks in used.items() if weeks}, stored_ids

        self.check_safety()
        for name in self.resident_ids:
            live_ids = self.list_live_ids(name)
            weeks = {each: self.weeks[each] for each in live_ids if self.weeks[each]}
            # A node erases one returned diary at each poll.
            for _ in range(len(self.erased_ids) + 10):
                if read_diaries(name) != (weeks, weeks.keys()):
                    self.check_safety()
            assert read_diaries(name) == (weeks, weeks.keys())


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    return ModelledHosts(tmp_path, Consortium(monkeypatch))


@pytest.mark.parametrize("seed", range(12))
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


def replace_node(hosts, earlier_name):
    """Return a new name for a revoked node's host. Its directory is empty."""
    hosts.consortium.revoke_node(earlier_name)
    return hosts.create_name(hosts.close_node(earlier_name))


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
    successor = replace_node(hosts, earlier_name)
    hosts.check_safety()
    hosts.add_week(name)
    hosts.consortium.run_rounds()
    assert hosts.consortium.read_used_diaries(name).keys() == set(hosts.resident_ids[name])
    host = Host(hosts.directory / name)
    assert ImportHistoryGuard(host.directory, host.store.load_snapshot()).has_outdated_diaries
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
    hosts.import_diaries(south, replace_trips=True)
    hosts.start_node(south)
    hosts.check_completeness()


@pytest.mark.parametrize("has_recruits", [False, True])
def test_resident_whose_trips_the_earlier_name_discarded_moves_like_any_other(hosts, has_recruits):
    earlier_name = hosts.found_node(3)
    resident_ids = hosts.resident_ids[earlier_name]
    recruits = [ResidentRow(resident_ids[2], (), 1.0)] * has_recruits
    hosts.import_diaries(earlier_name, resident_ids[1:], replace_trips=True, residents=recruits)
    hosts.consortium.run_rounds()
    name = replace_node(hosts, earlier_name)
    shutil.copytree(hosts.directory / earlier_name, hosts.directory / name)
    hosts.consortium.start_node(name, hosts.directory / name)
    hosts.consortium.run_rounds()
    assert list_rosters(hosts)[name] == set(hosts.resident_ids[name])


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


@pytest.mark.xfail(reason="the other half looks like residents with empty diaries", strict=True)
def test_split_without_a_residents_file_may_precede_the_revocation(hosts):
    finish_split(hosts, start_split(hosts, is_replaced_first=True, residents=[])[1])


@pytest.mark.parametrize("is_split_finished", [False, True])
def test_saved_residents_do_not_take_the_other_half_of_a_split(hosts, is_split_finished):
    north, south = start_split(hosts)
    if is_split_finished:
        finish_split(hosts, south)
    hosts.lose_disk(north)
    if is_split_finished:
        south = replace_node(hosts, south)
        hosts.check_safety()
    finish_split(hosts, south)


@pytest.mark.xfail(reason="the recovery claims every saved resident", raises=AssertionError)
def test_recovered_node_takes_only_its_part_of_a_second_split(hosts):
    north, south = start_split(hosts)
    finish_split(hosts, south)
    hosts.lose_disk(north)
    north_id, west_id = hosts.close_node(south)
    hosts.consortium.revoke_node(south)
    hosts.import_diaries(north, [north_id])
    hosts.resident_ids[north].append(north_id)
    hosts.consortium.run_rounds()
    assert north_id in list_rosters(hosts)[north]
    assert west_id not in list_rosters(hosts)[north]


def test_node_takes_back_the_half_that_it_omitted_by_a_plain_import(hosts):
    _, south = start_split(hosts)
    finish_split(hosts, south)
    hosts.merge_node(south)
    hosts.check_completeness()


def test_residents_of_a_node_without_trips_move_with_their_first_import(hosts):
    earlier_name = hosts.create_name()
    resident_ids = hosts.add_residents(earlier_name, 0, 3)
    hosts.start_node(earlier_name)
    name = replace_node(hosts, earlier_name)
    hosts.import_diaries(name, replace_trips=True)
    hosts.start_node(name)
    assert hosts.consortium.get_readiness(name)
    hosts.weeks[resident_ids[0]] = [1]
    hosts.import_diaries(name, resident_ids[:1])
    hosts.check_safety()
    assert list_rosters(hosts)[name] == set(resident_ids)


@pytest.mark.parametrize(
    "origin",
    [
        "directory",
        "rebuilt",
        "merged",
        pytest.param(
            "trips only",
            marks=pytest.mark.xfail(reason="only the trips declare the residents", strict=True),
        ),
    ],
)
def test_move_does_not_show_whose_diary_is_empty(hosts, origin):
    earlier_name = hosts.create_name()
    resident_ids = hosts.add_residents(earlier_name, 2, 2)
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
    second_name = replace_node(hosts, hosts.found_node(3))
    hosts.import_diaries(second_name, replace_trips=True)
    hosts.erase_resident(second_name)
    hosts.start_node(second_name)
    name = hosts.create_name(hosts.close_node(second_name))
    hosts.import_diaries(name, replace_trips=True)
    if not is_revoked_first:
        hosts.start_node(name)
        hosts.consortium.stop_node(name)
    hosts.consortium.revoke_node(second_name)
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
    hosts.check_safety()
    assert len(hosts.consortium.read_used_diaries(name)) == 2
    assert "has enrolled their identifiers with other keys" in caplog.messages[-1]
    hosts.import_diaries(name, replace_trips=True)
    hosts.check_completeness()


@pytest.mark.parametrize("is_revocation_lost", [False, True])
def test_move_is_repeated_after_a_vouch_has_lost_it(hosts, is_revocation_lost):
    earlier_name, consortium = hosts.found_node(5), hosts.consortium
    entry_count = len(consortium.payloads) + (not is_revocation_lost)
    name = replace_node(hosts, earlier_name)
    hosts.import_diaries(name, replace_trips=True)
    hosts.erase_resident(name)
    hosts.start_node(name)
    hosts.add_residents(name, 2)
    hosts.add_week(name)
    hosts.erase_resident(name, hosts.list_live_ids(name)[0])
    consortium.run_rounds()
    consortium.vouch_for_backup(entry_count)
    consortium.run_rounds(70)
    assert len(consortium.read_used_diaries(name)) == (2 if is_revocation_lost else 5)
    consortium.revoke_node(earlier_name)
    hosts.check_completeness()
    hosts.lose_disk(name)
    hosts.check_completeness()


def found_namesakes(hosts):
    """Return a node and its diaries. A revoked node has its identifiers, with other keys."""
    earlier_name = hosts.found_node(3)
    name = replace_node(hosts, earlier_name)
    weeks = {each: [7] for each in hosts.resident_ids[name]}
    hosts.import_weeks(name, weeks, new_key_ids=weeks)
    hosts.consortium.start_node(name, hosts.directory / name)
    hosts.consortium.run_rounds()
    return name, weeks


@pytest.mark.parametrize("replace_trips", [False, True])
def test_takeover_of_other_people_with_equal_identifiers_is_refused(hosts, replace_trips):
    name, _ = found_namesakes(hosts)
    with pytest.raises(InputError, match="may be another person") as error:
        hosts.import_diaries(name, replace_trips=replace_trips)
    assert "--replace" not in str(error.value)


def test_other_peoples_diaries_on_an_empty_disk_stay_out_of_queries(hosts):
    name, weeks = found_namesakes(hosts)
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
    name, weeks = found_namesakes(hosts)
    assert hosts.consortium.read_used_diaries(name) == weeks


def test_waiting_node_appends_nothing_and_moves_its_residents_after_an_upgrade(
    tmp_path, monkeypatch
):
    hosts = ModelledHosts(tmp_path, Consortium(monkeypatch, format_version=3))
    name = replace_node(hosts, hosts.found_node(3))
    hosts.import_diaries(name, replace_trips=True)
    hosts.add_residents(name, 1)
    hosts.start_node(name)
    entry_count = len(hosts.consortium.payloads)
    hosts.consortium.run_rounds(100)
    assert len(hosts.consortium.read_used_diaries(name)) == 1
    assert len(hosts.consortium.payloads) == entry_count
    hosts.consortium.propose(entries.FormatUpgraded(4, 0))
    hosts.consortium.run_rounds(100)
    hosts.check_completeness()
