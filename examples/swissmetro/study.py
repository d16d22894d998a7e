"""Reproduces the published Swissmetro results through a cluster.

The survey (Bierlaire, Axhausen and Abay, 2001) is distributed with Biogeme as swissmetro.dat.

    python examples/swissmetro/prepare.py swissmetro.dat swissmetro
    choiceledger local up cluster --population swissmetro
    python examples/swissmetro/study.py cluster/client.toml
    choiceledger local down cluster

752 people are too few for a private fit. The epsilon here gives no privacy: it makes the noise
negligible, so that the results can be checked against other software.
"""

import argparse
from pathlib import Path

from choiceledger import Client

BUDGET = {"purpose": "research", "epsilon": 1e7}
MODEL_PATH = Path(__file__).with_name("model.toml")

parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("config", type=Path, help="the cluster's client.toml")

with Client(parser.parse_args().config) as client:
    # Biogeme: asc_train -0.701, b_time -1.278, b_cost -1.084, asc_car -0.155.
    logit = client.fit(MODEL_PATH, name="Multinomial logit", **BUDGET)
    print(logit.summary(), end="\n\n")

    value = logit.compute_ratio("b_time", "b_cost", scale=60)
    print(f"An hour is worth {value.estimate:.2f} CHF ({value.lower:.0f} to {value.upper:.0f}).\n")

    shares = client.predict(logit.job_id, {"SM_CO": "1.1 * SM_CO"}, **BUDGET)
    print(shares.to_dataframe().round(5), end="\n\n")

    elasticities = client.estimate_elasticities(logit.job_id, ["SM_TT", "SM_CO"], **BUDGET)
    print(elasticities.to_dataframe().round(4), end="\n\n")

    # xlogit: b_time has mean -3.23 and standard deviation 3.65.
    random_time = 'b_time = { distribution = "normal" }'
    mixed_model = MODEL_PATH.read_text().replace("b_time = {}", random_time)
    mixed = client.fit(mixed_model, name="Panel mixed logit", **BUDGET)
    print(mixed.summary(), end="\n\n")

    print(client.compare(logit.job_id, mixed.job_id, **BUDGET).to_dataframe().round(3))
