"""Spreads the Swissmetro survey's commuters and business travellers over 8 data nodes."""

import argparse
from pathlib import Path

import pandas as pd

NODE_COUNT = 8

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("survey", type=Path, help="swissmetro.dat, as distributed with Biogeme")
parser.add_argument("population", type=Path, help="the directory to create")
arguments = parser.parse_args()

trips = pd.read_csv(arguments.survey, sep="\t").rename(columns={"ID": "resident_id"})
trips = trips[trips.PURPOSE.isin([1, 3]) & (trips.CHOICE != 0)]
nodes = "node-" + (trips.resident_id % NODE_COUNT).astype(str)

(arguments.population / "diaries").mkdir(parents=True)
for node, diary in trips.groupby(nodes):
    diary.to_csv(arguments.population / "diaries" / f"{node}.csv", index=False)
residents = pd.DataFrame(
    {"resident_id": trips.resident_id, "node": nodes, "purposes": "research"}
).drop_duplicates()
residents["epsilon_allowance"] = 1e9
residents.to_csv(arguments.population / "residents.csv", index=False)
print(f"Wrote {len(trips):,} choices of {len(residents):,} people.")
