"""After any imports, removals, erasures and moves, a store holds what its host has declared."""

import collections
import itertools
import random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import AmbiguousTripsError, InputError
from choiceledger.importer.merging import sorter
from choiceledger.importer.operations import remove_batch
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.node.store.erasure import erase_in_place
from choiceledger.node.store.exports import export_residents, format_records, inspect_store
from choiceledger.node.store.residents import ResidentRow
from tests.node.consortium import Consortium
from tests.node.hosts import APPEND, GLOBAL, MERGE, Host

MAPPING = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}\n'
BATCH_NAMES = ["a", "b", "c", "default"]
RESIDENT_IDS = [f"r{index}" for index in range(5)]
WITHDRAWN = None


class Batch(NamedTuple):
    """trips maps a resident and a number to a mode and a time, or to WITHDRAWN."""

    trips: dict
    is_global: bool = False


class DeclaredStore:
    """The manual's rules on dictionaries. It shares no code with the importer."""

    def __init__(self):
        self.batches, self.erased_ids = {}, set()

    def list_trips(self):
        """Return the values by batch, resident and number."""
        trips = {}
        for name, batch in self.batches.items():
            for key, values in batch.trips.items():
                if batch.is_global:
                    trips = {each: old for each, old in trips.items() if each[1:] != key}
                if values is not WITHDRAWN and key[0] not in self.erased_ids:
                    trips[name, *key] = values
        return trips

    def replace_batch(self, name, batch):
        self.batches.pop(name, None)
        self.batches[name] = batch

    def list_owners(self, key):
        return [each[0] for each in self.list_trips() if each[1:] == key]

    def merge_trips(self, trips):
        self.batches.setdefault("default", Batch({}))
        for key, values in trips.items():
            [name] = self.list_owners(key) or ["default"]
            self.batches[name].trips[key] = values


class History:
    """Applies random operations to a node and to its DeclaredStore."""

    def __init__(self, directory, consortium, seed, id_pattern):
        self.host, self.model = Host(directory / "node"), DeclaredStore()
        self.consortium = consortium
        self.generator, self.id_pattern = random.Random(seed), id_pattern
        self.file_directory, self.file_numbers = directory, itertools.count()
        self.counts = collections.Counter()
        self.host.import_files(residents=[ResidentRow(each, (), 1.0) for each in RESIDENT_IDS])
        self.start_node()

    def start_node(self):
        self.consortium.start_node(self.host.directory.name, self.host.directory)
        self.consortium.run_rounds()

    def draw_trips(self, earlier=()):
        """Few numbers and values, so that different trips often look the same."""
        draw, trips = self.generator, {key: earlier[key] for key in earlier if self.draw_flag(0.8)}
        for _ in range(draw.randint(1, 8)):
            values = draw.choice(["bus", "car"]), draw.randint(1, 2)
            key = draw.choice(RESIDENT_IDS), draw.randint(1, 4)
            trips[key] = WITHDRAWN if self.draw_flag(0.15) else values
        trips[RESIDENT_IDS[0], draw.randint(1, 9)] = "bus", 1
        return trips

    def draw_flag(self, probability):
        return self.generator.random() < probability

    def import_trips(self, trips, mapping="", part_count=1, **options):
        header = "resident_id,choice,time" + ",trip_id" * bool(self.id_pattern)
        rows = [
            ",".join([name, *map(str, values or ("not_a_trip", 9))])
            + self.id_pattern.format(number)
            for (name, number), values in self.generator.sample(list(trips.items()), len(trips))
        ]
        paths = [self.file_directory / f"{next(self.file_numbers)}.csv" for _ in range(part_count)]
        for index, path in enumerate(paths):
            path.write_text("\n".join([header, *rows[index::part_count]]))
        self.host.import_files(*paths, mapping=mapping + MAPPING, residents=[], **options)

    def import_batch(self):
        """A known name is a re-export, with some trips dropped, corrected, withdrawn and added."""
        name, replace_trips = self.generator.choice(BATCH_NAMES), self.draw_flag(0.1)
        batch = Batch(
            self.draw_trips(self.model.batches.get(name, Batch({})).trips),
            bool(self.id_pattern) and self.draw_flag(0.5),
        )
        mapping = GLOBAL * batch.is_global + APPEND * (not self.id_pattern)
        options = {"batch_name": name, "replace_trips": replace_trips}
        self.import_trips(batch.trips, mapping, self.generator.randint(1, 2), **options)
        if replace_trips:
            self.model.batches.clear()
        self.model.replace_batch(name, batch)

    def import_without_batch(self):
        """An undeclared file may hold new trips or corrections, so a known row must stop it."""
        trips, stored = self.draw_trips(), self.model.list_trips()
        if not self.id_pattern:
            trips = {(name, -next(self.file_numbers)): each for (name, _), each in trips.items()}
        else:
            # The manual leaves open which batch gets a trip that returns after its withdrawal.
            listed = {key for batch in self.model.batches.values() for key in batch.trips}
            trips = {
                key: values
                for key, values in trips.items()
                if self.model.list_owners(key) or (key not in listed and values is not WITHDRAWN)
            }
        index = slice(1, 3 if self.id_pattern else 2)
        keys = {key[: index.stop - 1] for key, values in trips.items() if values or self.id_pattern}
        is_ambiguous = not keys.isdisjoint(each[index] for each in stored)
        if is_ambiguous:
            self.require_refusal(AmbiguousTripsError, trips)
        if any(len(self.model.list_owners(key)) > 1 for key in trips):
            self.require_refusal(InputError, trips, MERGE)
        elif trips:
            self.import_trips(trips, (MERGE if self.id_pattern else APPEND) * is_ambiguous)
            self.model.merge_trips(trips)

    def require_refusal(self, error_type, *arguments):
        expected = self.host.store.path.read_bytes()
        with pytest.raises(error_type):
            self.import_trips(*arguments)
        assert self.host.store.path.read_bytes() == expected
        self.counts["refusal"] += 1

    def remove_batch(self):
        if self.model.batches:
            name = self.generator.choice(list(self.model.batches))
            remove_batch(self.host.directory, name)
            del self.model.batches[name]

    def erase_diary(self):
        row = self.generator.randrange(1, len(RESIDENT_IDS))
        if self.draw_flag(0.5):
            erase_in_place(self.host.store, row)
        else:
            erase_diary(self.host.directory, RESIDENT_IDS[row])
        self.model.erased_ids.add(RESIDENT_IDS[row])

    def move_residents(self):
        """Another host imports the saved residents, and each batch as it is now declared."""
        if not self.model.list_trips():
            return
        source, source_name = self.host, self.host.directory.name
        self.consortium.run_rounds()
        saved = format_records(export_residents(source.store.load_snapshot()))
        rows = read_residents(source.write_file(saved, "saved.csv"))
        trip_counts = collections.Counter(key[1] for key in self.model.list_trips())
        # A resident who lost every trip to a correction is still this host's.
        rows = [
            replace(row, is_omitted=False, trip_count=trip_counts[row.resident_id]) for row in rows
        ]
        self.host = Host(self.file_directory / f"node-{next(self.file_numbers)}")
        self.host.import_files(residents=rows)
        for index, (name, batch) in enumerate(self.model.batches.items()):
            options = {"batch_name": name, "replace_trips": not index}
            self.import_trips(batch.trips, GLOBAL * batch.is_global, **options)
        self.consortium.revoke_node(source_name)
        self.consortium.stop_node(source_name)
        self.consortium.declare_move(source_name, self.host.directory.name)
        self.start_node()
        expected = {each: [] for each in RESIDENT_IDS if each not in self.model.erased_ids}
        for (_, name, _), (_, time) in self.model.list_trips().items():
            expected[name] = sorted([*expected[name], time])
        assert self.consortium.read_used_diaries(self.host.directory.name, "time") == expected
        self.counts["move"] += 1

    def check_store(self):
        expected = self.model.list_trips()
        assert sorted((key[1], *values) for key, values in expected.items()) == sorted(
            (name, trip["choice"], trip["time"])
            for name, trips in self.host.read_trips().items()
            for trip in trips
        )
        trip_counts = collections.Counter(key[0] for key in expected)
        assert list(inspect_store(self.host.store.load_snapshot()).batches.items()) == [
            (name, trip_counts[name]) for name in self.model.batches
        ]


@pytest.mark.parametrize("id_pattern", ["", ",{}", ",T{:02}"])
@pytest.mark.parametrize("seed", range(4))
def test_store_equals_what_the_host_has_declared(tmp_path, monkeypatch, id_pattern, seed):
    monkeypatch.setattr(sorter, "BUFFER_BYTES", [500, 2**20][seed % 2])
    history = History(tmp_path, Consortium(monkeypatch), seed, id_pattern)
    operations = {
        history.import_batch: 12,
        history.import_without_batch: 6,
        history.remove_batch: 4,
        history.erase_diary: 1,
        history.move_residents: 2,
    }
    for _ in range(40):
        history.generator.choices(list(operations), list(operations.values()))[0]()
        history.check_store()
    history.move_residents()
    history.check_store()
    assert history.counts["refusal"] and history.counts["move"]
