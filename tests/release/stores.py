"""Diary stores that released importers have written, and the program that records them.

    PYTHONPATH=RELEASE_CHECKOUT/src python tests/release/stores.py stores-COMMIT.zip

A case is a diary and a mapping file. Each release stores all of them.
"""

import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples"
UUID = "0f8fad5b-d9cb-469f-a165-70867728950e"
COMPOSITE_MAPPING = (
    'unknown_modes = "skip"\nmodes = {car = [], bus = []}\ntrip_id = ["day", "start"]'
)
# Two spellings of one identifier, in the columns day and start.
SPELLINGS = [
    ("2026-03-02,08:15", "2026/03/02,8:15"),
    ("2 Mar 2026,8:15 PM", "2026-03-02 00:00:00,20:15:00"),
    ("1,2026-03-02T08:15:00-07:00", "1.0,2026-03-02 15:15:00+00:00"),
    (f"a-b,{UUID.upper()}", f"a-b,{UUID}"),
    ("2026-03-02T08:15-07:00,x", "2026-03-02T15:15:00Z,x"),
]
# An identifier's columns, and its templates in the store and in a later file.
PADDINGS = [
    ("trip_id", "00{}", "{}"),
    ("number", "001200{}", "1200{}"),
    ("date,number", "2026-03-01,0{}", "2026-03-01,{}"),
    ("date,number", "2026-03-01,{}", "2026-03-01,00{}"),
    ("day,number", "01,0{}", "1,{}"),
]
UNDATED_WEEK = ["r001,bus,10", "r001,bus,10", "r002,car,20"]
PHONE_MAPPING = (
    'zones = "zones.geojson"\nskims = "skims.toml"\n'
    'locations = {origin = ["x0", "y0"], destination = ["x1", "y1"]}'
)


def format_spelled_trip(trip_id):
    return f"resident_id,day,start,choice\nr001,{trip_id},car\n"


def format_numbered_trips(columns, template, numbers):
    """Return a diary of three residents, and its mapping file."""
    rows = (f"r00{row},{template.format(x)},bus,10,20\n" for row in (1, 2, 3) for x in numbers)
    return f"resident_id,{columns},choice,a,b\n{''.join(rows)}", f"trip_id = {columns.split(',')}"


def format_undated_trips(row_count):
    return "\n".join(["resident_id,choice,time", *UNDATED_WEEK[:row_count]])


def format_phone_trips(days):
    rows = (f"r001,drive,2026-03-0{day} 08:00,-105.05,39.75,-104.95,39.75\n" for day in days)
    return "resident_id,choice,departure_time,x0,y0,x1,y1\n" + "".join(rows)


CASES = {
    **{
        f"spelling-{index}": (format_spelled_trip(first), COMPOSITE_MAPPING)
        for index, (first, _) in enumerate(SPELLINGS)
    },
    **{
        f"padding-{index}": format_numbered_trips(columns, template, [1, 2])
        for index, (columns, template, _) in enumerate(PADDINGS)
    },
    **{f"undated-{count}": (format_undated_trips(count), "") for count in (2, 3)},
    "phone": (format_phone_trips([1, 2]), PHONE_MAPPING),
}


def import_case(directory, diary, mapping):
    """Return the store that the installed release writes."""
    shutil.copytree(EXAMPLES / "phone-host", directory, dirs_exist_ok=True)
    (directory / "diary.csv").write_text(diary)
    (directory / "mapping.toml").write_text(mapping)
    arguments = ["node", "import", ".", "diary.csv", "--mapping", "mapping.toml"]
    arguments += ["--residents", EXAMPLES / "node-host" / "residents.csv"]
    arguments += ["--link-address", "ledger.example:443"]
    subprocess.run([sys.executable, "-m", "choiceledger", *arguments], cwd=directory, check=True)
    return (directory / "diaries" / "store").read_bytes()


if __name__ == "__main__":
    with zipfile.ZipFile(sys.argv[1], "w", zipfile.ZIP_DEFLATED) as archive:
        for name, case in CASES.items():
            with tempfile.TemporaryDirectory() as directory_name:
                archive.writestr(name, import_case(Path(directory_name), *case))
