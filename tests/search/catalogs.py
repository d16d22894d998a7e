"""Model files with options."""

from benchmarks.cases.survey_corpus import Survey
from tests.search.panels import UTILITIES, generate_trips

MODEL_TEXT = Survey(generate_trips(50), UTILITIES).format_model()
OPTIONAL_TEXT = MODEL_TEXT.replace("b_rain = {}", "b_rain = { optional = true }")
NEST_OPTION = """
[options.nest]
none = {}
motor.parameters.theta = {}
motor.nests.motor = { parameter = "theta", alternatives = ["drive", "bus"] }
"""
