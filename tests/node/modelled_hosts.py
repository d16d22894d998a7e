"""Hosts who import, erase, rename, split and merge, beside a plain model of their diaries."""

import hashlib
import itertools
import random
import shutil

import msgspec

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.node.store.exports import export_residents, format_records
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import Host

PURPOSES = ("planning",)


def get_key(resident_id):
    return hashlib.sha256(resident_id.encode()).digest()


class ModelledHosts:
    """Hosts and their nodes, with the diaries that queries must use.

    Attributes:
        weeks: by resident, the weeks that an import has confirmed. Each has one trip.
        resident_ids: by node name, the residents of the host, including the erased ones.
        deleted_ids: by node name, other hosts' residents whose copies the host has erased.
    """

    def __init__(self, directory, consortium, seed=0):
        self.directory, self.consortium, self.generator = directory, consortium, random.Random(seed)
        self.weeks, self.resident_ids, self.deleted_ids, self.backups = {}, {}, {}, {}
        self.erased_ids, self.unenrolled_ids = set(), set()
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
            ResidentRow(each, PURPOSES, 1.0)
            if each in new_key_ids
            else self.create_row(each, values)
            for each, values in weeks.items()
        ]
        options.setdefault("residents", residents)
        mapping = 'verified = ["week"]\nglobal_trip_ids = true'
        Host(self.directory / name).import_files(path, mapping=mapping, **options)

    def create_row(self, resident_id, first_weeks=()):
        trip_count = len(self.weeks.get(resident_id, first_weeks))
        return ResidentRow(
            resident_id, PURPOSES, 1.0, public_key=get_key(resident_id), trip_count=trip_count
        )

    def declare_move(self, earlier_name, name, resident_ids=None):
        resident_ids = self.resident_ids[name] if resident_ids is None else resident_ids
        assert self.consortium.declare_move(earlier_name, name, resident_ids).error is None

    def import_diaries(self, name, resident_ids=None, **options):
        resident_ids = self.resident_ids[name] if resident_ids is None else resident_ids
        self.import_weeks(name, {each: self.weeks[each] for each in resident_ids}, **options)

    def save_residents(self, name):
        host = Host(self.directory / name)
        text = format_records(export_residents(host.store.load_snapshot()))
        return read_residents(Host(self.directory / "files").write_file(text, "saved.csv"))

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

    def lose_disk(self, name, origin=None):
        """The saved residents may include those whom a split has omitted, with or without marks."""
        origin = origin or self.generator.choice(["own", "after split", "before split"])
        rows = [each for each in self.save_residents(name) if not each.is_erased]
        self.consortium.stop_node(name)
        shutil.rmtree(self.directory / name)
        if origin == "before split":
            rows = [msgspec.structs.replace(each, is_omitted=False) for each in rows]
        own_ids = self.resident_ids[name]
        rows = [each for each in rows if origin != "own" and each.resident_id not in own_ids]
        try:
            own_rows = list(map(self.create_row, own_ids))
            self.import_diaries(name, replace_trips=True, residents=rows + own_rows)
        except InputError as error:
            if "remove other nodes' residents" not in str(error) or not rows:
                raise
            self.import_diaries(name, replace_trips=True)
        self.start_node(name)

    def replace_diaries(self, name):
        if any(self.weeks[each] for each in self.list_live_ids(name)):
            self.import_diaries(name, replace_trips=True, residents=[])

    def rename_node(self, earlier_name):
        """Only a node that keeps its directory needs no declared move."""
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
            origin = "directory"
            shutil.copytree(self.directory / earlier_name, self.directory / name)
        if draw() < 0.4:
            self.add_residents(name, self.generator.choice([1, 20]))
        if draw() < 0.4:
            self.erase_resident(name)
        steps = [lambda: self.start_node(name), lambda: self.consortium.revoke_node(earlier_name)]
        for step in self.generator.sample(steps, 2):
            step()
            self.check_safety()
        if origin != "directory":
            self.declare_move(earlier_name, name)
            self.check_safety()
        if origin in ("backup", "weekly"):
            self.import_diaries(name, replace_trips=True)

    def split_node(self, earlier_name):
        if len(live_ids := self.list_live_ids(earlier_name)) < 2:
            return
        east_ids = live_ids[: len(live_ids) // 2]
        if is_replaced_first := self.generator.random() < 0.25 and any(
            map(self.weeks.get, east_ids)
        ):
            options = self.draw_listing(east_ids)
            self.import_diaries(earlier_name, east_ids, replace_trips=True, **options)
            self.consortium.run_rounds()
        resident_ids = self.close_node(earlier_name)
        self.consortium.revoke_node(earlier_name)
        parts = [east_ids, [each for each in resident_ids if each not in east_ids]]
        names = [self.create_name(part, self.deleted_ids[earlier_name]) for part in parts]
        for name, other_ids in zip(names, parts[::-1], strict=True):
            self.declare_move(earlier_name, name)
            origins = ["own files", "all files", "directory", "replaced", "replaced"]
            has_trips = any(map(self.weeks.get, self.list_live_ids(name)))
            origin = self.generator.choice(origins[: 2 if is_replaced_first else 3 + 2 * has_trips])
            if is_replaced_first and name == names[0]:
                origin = "replaced first"
            if origin not in ("own files", "all files"):
                shutil.copytree(self.directory / earlier_name, self.directory / name)
            if origin not in ("directory", "replaced first"):
                imported_ids = resident_ids if origin == "all files" else self.resident_ids[name]
                options = self.draw_listing(imported_ids) if origin == "replaced" else {}
                self.import_diaries(name, imported_ids, replace_trips=True, **options)
            for each in other_ids if origin in ("all files", "directory") else ():
                erase_diary(self.directory / name, each)
                self.deleted_ids[name].add(each)
        for name in self.generator.sample(names, 2):
            self.start_node(name)

    def draw_listing(self, resident_ids):
        """Return the options of a replacement that may have no residents file."""
        has_trips = any(self.weeks[each] for each in set(resident_ids) - self.erased_ids)
        return {"residents": []} if has_trips and self.generator.random() < 0.5 else {}

    def merge_node(self, earlier_name, is_partial=False):
        """If is_partial, a new node takes half of the residents."""
        names = [
            name
            for name in self.resident_ids
            if name != earlier_name
            and self.deleted_ids[name].isdisjoint(self.resident_ids[earlier_name])
        ]
        if names:
            live_ids = self.list_live_ids(earlier_name)
            other_ids = live_ids[: len(live_ids) // 2] if is_partial else []
            name, resident_ids = self.generator.choice(names), self.close_node(earlier_name)
            resident_ids = [each for each in resident_ids if each not in other_ids]
            self.import_diaries(name, resident_ids)
            self.resident_ids[name] += resident_ids
            if self.generator.random() < 0.5:
                self.check_safety()
            self.consortium.revoke_node(earlier_name)
            self.declare_move(earlier_name, name, resident_ids)
            if other_ids:
                self.check_safety()
                other_name = self.create_name(other_ids, self.deleted_ids[earlier_name])
                self.declare_move(earlier_name, other_name)
                self.import_diaries(other_name, replace_trips=True)
                self.start_node(other_name)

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
            return self.consortium.read_used_diaries(name), stored_ids

        self.check_safety()
        for name in self.resident_ids:
            weeks = {each: self.weeks[each] for each in self.list_live_ids(name)}
            expected = weeks, {each for each in weeks if weeks[each]}
            # A node erases one returned diary at each poll.
            for _ in range(len(self.erased_ids) + 10):
                if read_diaries(name) != expected:
                    self.check_safety()
            assert read_diaries(name) == expected
