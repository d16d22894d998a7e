"""One task of each kind."""

import numpy as np

from choiceledger.estimation.task import FitTask
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import FIT, MODEL_TEXT, create_fit

TABLES = "count by has_car(0.5)", "share choice(0.5) by fare(1.5)", "mean fare(0, 9) by choice(0.5)"
KINDS = (
    "fit",
    "predict",
    "elasticities",
    "compare",
    "validate",
    "screen",
    "tabulate",
    "appraise",
    "calibrate",
)


def create_task(kind, trip_filter, model_text=MODEL_TEXT, values=FIT.values):
    text = f'filter = "{trip_filter}"\n{model_text}'
    fit, other = (
        create_fit(text, k * np.array(values), 1e-3 * np.eye(len(values))) for k in (1, 2)
    )
    return {
        "fit": FitTask(text),
        "predict": PredictionTask((fit,), {"fare": "log(fare)", "has_car": "fare > 1"}),
        "appraise": PredictionTask(
            (fit,),
            {"fare": "log(fare)"},
            {},
            None,
            (parse_segmentation("fare(1.5)"),),
            "b_fare",
            "fare",
            "1 / fare",
        ),
        "calibrate": CalibrationTask((fit,), {"drive": 0.9, "bus": 0.1}),
        "elasticities": ElasticityTask((fit,), ("fare",)),
        "compare": ComparisonTask((fit, other)),
        "validate": ValidationTask((fit,), (parse_segmentation("fare(1.5)"),)),
        "screen": ScreeningTask((fit,), {"b": {"bus": "sqrt(fare)"}}),
        "tabulate": TabulationTask(tuple(map(parse_table, TABLES)), trip_filter),
    }[kind]
