"""Catalogs multiply out into model files, which are grouped under union models."""

import numpy as np
import pytest

from benchmarks.cases.catalogs import convert_to_diaries
from benchmarks.cases.survey_corpus import Survey
from choiceledger.likelihood import create_likelihood
from choiceledger.model.errors import ModelError
from choiceledger.model.specification import parse_model
from choiceledger.tasks.search.catalog import expand_files
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.unions import find_embedding
from tests.search.catalogs import MODEL_TEXT, NEST_OPTION, OPTIONAL_TEXT
from tests.search.panels import UTILITIES, create_catalog, generate_trips


def resolve_text(text):
    return SearchTask({"catalog": text}).resolve(None)


def create_transform_option(*expressions):
    choices = (f'choice{i}.replace.time_bus = "{text}"' for i, text in enumerate(expressions))
    return "\n".join(["[options.transform]", *choices, ""])


def test_options_multiply_out_and_a_model_file_stays_as_it_is():
    text = f"""\ufeff{OPTIONAL_TEXT}{NEST_OPTION}
        [options.taste]
        fixed = {{}}
        random.parameters.asc_bus = {{ distribution = "normal" }}
        shifted = {{ parameters.b_shift = {{}}, add.WALK = "b_shift * income # by resident" }}
    """
    *variants, plain = expand_files({"catalog": text, "plain": MODEL_TEXT})
    assert plain == ("plain", {}, MODEL_TEXT)
    assert [item.name for item in variants] == [f"catalog-{number}" for number in range(1, 13)]
    assert len({tuple(item.options.items()) for item in variants}) == 12
    for item in variants:
        model = parse_model(item.model_text)
        assert ("b_rain" in model.parameter_names) == (item.options["b_rain"] == "kept")
        assert ("asc_bus.sd" in model.parameter_names) == (item.options["taste"] == "random")
        assert ("b_shift" in model.parameter_names) == (item.options["taste"] == "shifted")
        assert bool(model.nests) == (item.options["nest"] == "motor")


def test_replacement_changes_whole_names_once_in_any_case():
    option = '[options.swap]\nall.replace = { TIME_bus = "time_drive", time_drive = "time_bus" }'
    [variant] = expand_files({"catalog": MODEL_TEXT + option})
    expected = UTILITIES | {
        "drive": UTILITIES["drive"] | {"b_time_drive": "time_bus"},
        "bus": UTILITIES["bus"] | {"b_time_bus": "time_drive"},
    }
    expected_text = Survey(generate_trips(50), expected).format_model()
    assert parse_model(variant.model_text) == parse_model(expected_text)


@pytest.mark.parametrize(
    ("addition", "message"),
    [
        ("[options.a]", "options.a has no choices"),
        ("[options]\na = 3", "options: Expected `table`"),
        ("[options.a]\nx.remove = []", "options.a.x: table contains unknown field `remove`"),
        ('[options.a]\nx.drop = ["b_snow"]', "drops the unknown 'b_snow'"),
        ('[options.a]\nx.add.tram = "1"', "unknown alternative 'tram'"),
        ('[options.a]\nx.replace.snow = "1"', "replaces 'snow', which is in no utility"),
        ("[options.a]\nx.parameters.b_new = {}", r"catalog-1 \(a=x\): parameter 'b_new' appears"),
        (
            '[options]\na.x.replace.rain = "1"\nb.y.replace.Rain = "2"',
            "options.a.x and options.b.y both set replace.rain",
        ),
        (f'{NEST_OPTION}[options.a]\nx.drop = ["theta"]', "nest parameter 'theta' cannot be"),
        ("".join(f"[options.a{i}]\nx = {{}}\ny = {{}}\n" for i in range(40)), "exceed the limit"),
        ("[options", "invalid TOML"),
    ],
)
def test_invalid_catalog_is_refused_with_its_cause(addition, message):
    with pytest.raises(ModelError, match=message):
        resolve_text(MODEL_TEXT + addition)


def test_models_of_different_trips_are_refused():
    files = {"all": MODEL_TEXT, "dry": f'filter = "rain == 0"\n{MODEL_TEXT}'}
    with pytest.raises(ModelError, match="all and dry differ in their filter"):
        SearchTask(files).resolve(None)


@pytest.mark.parametrize(
    ("text", "union_sizes"),
    [
        (create_catalog(generate_trips(50)).format_text(), [8]),
        (OPTIONAL_TEXT + NEST_OPTION, [8, 7]),
        (MODEL_TEXT + create_transform_option("time_bus", "time_bus / 60", "-time_bus"), [7]),
        (
            MODEL_TEXT
            + create_transform_option(
                "boxcox(1 + time_bus, 0.5)",
                "abs(time_bus - 1e-3) ** 2 * (not rain or income > -1)",
                "max(time_bus, cost_bus, 1) / exp(-rain)",
            ),
            [9],
        ),
        # The pieces add up to the column, so one union of the three would not be identified.
        (
            MODEL_TEXT
            + create_transform_option("time_bus", "min(time_bus, 2)", "max(time_bus - 2, 0)"),
            [8, 7],
        ),
    ],
)
def test_every_member_has_the_likelihood_of_its_embedding_in_a_union(text, union_sizes):
    task, diaries = resolve_text(text), convert_to_diaries(generate_trips(50))
    unions = [parse_model(item.model_text) for item in task.unions]
    assert [len(model.parameters) for model in unions] == union_sizes
    generator = np.random.default_rng(0)

    def compute_log_likelihoods(model, values):
        likelihood = create_likelihood(model, diaries, generator)
        return likelihood.score_candidates(values[None], np.arange(50)).log_likelihoods

    for member in task.list_members():
        model, union = parse_model(member.model_text), unions[member.union_index]
        values = generator.uniform(0.3, 1, len(model.parameters))
        actual = compute_log_likelihoods(union, find_embedding(union, model) @ values)
        assert actual == pytest.approx(compute_log_likelihoods(model, values), rel=1e-4)


def test_term_with_a_tiny_weight_is_not_taken_for_another():
    option = create_transform_option("time_bus", "time_bus + 1e-12 * income ** 2")
    first, second = (parse_model(x.model_text) for x in expand_files({"a": MODEL_TEXT + option}))
    assert find_embedding(first, second) is None
