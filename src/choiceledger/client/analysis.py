"""The methods of `Client` that run analyses."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Literal, TypeAlias, TypedDict, Unpack, overload

from choiceledger.api import tasks
from choiceledger.api.tabulations import TabulationPlan, TabulationPlanRequest
from choiceledger.client.errors import JobError
from choiceledger.client.jobs import JobClient, JobOptions
from choiceledger.privacy.accounting import DEFAULT_DELTA
from choiceledger.tasks.requests import GivenCoefficients, ModelReference

if TYPE_CHECKING:
    import pandas as pd

    from choiceledger.client.analysis_results import AnalysisResult
    from choiceledger.client.given_models import LocalPrediction
    from choiceledger.client.results import ModelEstimates
    from choiceledger.dictionary.records import Dictionary

FitReference: TypeAlias = "str | ModelEstimates"
# Also a restricted model, or the result of `create_given_model`.
AnyModel: TypeAlias = "FitReference | GivenCoefficients"
Expressions = Mapping[str, str | float]


class PredictionOptions(TypedDict, total=False):
    """Those of `Client.predict` that describe the forecast."""

    scenarios: Mapping[str, Expressions] | None
    by: str | Sequence[str]
    surplus: str | None
    revenue: Expressions | str | None
    distance: Expressions | str | None
    weight: str | None
    filter: str | None


class AnalysisClient(JobClient):
    """A method with `JobOptions` runs a charged job and waits for it.

    fit is a converged fit or its ID. filter is an expression that selects trips.
    """

    def get_estimates(self, reference: str) -> "ModelEstimates":
        """Return a finished fit, or a restricted model of one: `base: b_rain = 0, b_a = b_b`."""
        from choiceledger.client.results import FitResult

        job_id, separator, equations = reference.partition(":")
        result = FitResult(self.get_details(job_id.strip()))
        return result.restrict(*equations.split(",")) if separator else result

    def get_model_reference(self, fit: AnyModel) -> ModelReference:
        """Return fit as a request names it."""
        if isinstance(fit, str):
            return self.get_estimates(fit).to_given_model() if ":" in fit else fit
        if isinstance(fit, GivenCoefficients):
            return fit
        return fit.to_given_model() if fit.restrictions else fit.reference

    def get_given_model(self, fit: AnyModel) -> "tuple[GivenCoefficients, Dictionary | None]":
        """Return the coefficients of fit, and the consortium's data dictionary."""
        from choiceledger.client.dictionary import fetch_dictionary

        fit = self.get_estimates(fit) if isinstance(fit, str) else fit
        given = fit if isinstance(fit, GivenCoefficients) else fit.to_given_model()
        return given, fetch_dictionary(self._connection).dictionary

    def predict_on(
        self,
        fit: AnyModel,
        trips: "pd.DataFrame",
        changes: Expressions | None = None,
        **options: Unpack[PredictionOptions],
    ) -> "LocalPrediction":
        """As `predict`, but on trips with the data dictionary's columns. This spends nothing."""
        given, dictionary = self.get_given_model(fit)
        return predict_on(given, trips, changes, dictionary=dictionary, **options)

    @overload
    def tabulate(
        self,
        tables: str | Sequence[str],
        *,
        filter: str | None = None,
        weight: str | None = None,
        between: tuple[str, str] | None = None,
        dry_run: Literal[False] = False,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult": ...

    @overload
    def tabulate(
        self,
        tables: str | Sequence[str],
        *,
        filter: str | None = None,
        weight: str | None = None,
        between: tuple[str, str] | None = None,
        dry_run: Literal[True],
        **options: Unpack[JobOptions],
    ) -> TabulationPlan: ...

    def tabulate(
        self,
        tables: str | Sequence[str],
        *,
        filter: str | None = None,
        weight: str | None = None,
        between: tuple[str, str] | None = None,
        dry_run: bool = False,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult | TabulationPlan":
        """Describe the trips that pass the expression filter. weight is a column.

        A table is "count by income", "share choice by purpose, age(18, 65)",
        "histogram distance_km(1, 2, 5)", "mean distance_km by choice" or "median distance_km".
        between has two expressions, such as two periods: each table then gives the first, the
        second and their difference. dry_run starts no job and spends nothing: it returns the cohort
        and each table's expected noise.
        """
        task = tasks.TabulationRequest(_convert_to_tuple(tables), filter, weight, between)
        if not dry_run:
            return self._run_analysis(task, options)
        request = TabulationPlanRequest(
            task=task,
            purpose=options["purpose"],
            epsilon=options["epsilon"],
            delta=options.get("delta", DEFAULT_DELTA),
            sample=options.get("sample", "all"),
        )
        path = "/v1/plan/tabulation"
        return self._connection.request_document("POST", path, TabulationPlan, request)

    def screen(
        self,
        fit: FitReference,
        terms: Mapping[str, Expressions],
        *,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult":
        """Give a score test and a one-step estimate for each of up to 20 candidate terms.

        terms maps a name to its attribute by mode: `{"b_rain": {"walk": "rain", "bike": "rain"}}`.
        """
        texts = {name: _convert_to_texts(attributes) for name, attributes in terms.items()}
        return self._run_analysis(tasks.ScreeningRequest(get_fit_id(fit), texts, filter), options)

    def validate(
        self,
        fit: AnyModel,
        by: str | Sequence[str] = (),
        *,
        weight: str | None = None,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult":
        """Compare predicted with observed shares, overall and in one table for each item of by."""
        task = tasks.ValidationRequest(
            self.get_model_reference(fit), _convert_to_tuple(by), weight, filter
        )
        return self._run_analysis(task, options)

    def predict(
        self,
        fit: AnyModel,
        changes: Expressions | None = None,
        *,
        scenarios: Mapping[str, Expressions] | None = None,
        by: str | Sequence[str] = (),
        surplus: str | None = None,
        revenue: Expressions | str | None = None,
        distance: Expressions | str | None = None,
        weight: str | None = None,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult":
        """Predict mode shares as recorded, and under changes or under each of the named scenarios.

        Args:
            changes: maps a column to an expression: `{"cost_transit": "0.8 * cost_transit"}`.
                Keys such as "tram.like" and "tram.time_bus" add a mode.
            by: repeats the results for the segments of each item, such as "income_group".
            surplus: the utility of paying one unit of money, such as "b_cost". Adds the changes
                in consumer surplus.
            revenue: what a trip pays, by mode: `{"transit": "cost_transit"}`.
            distance: a trip's length, as one expression or by mode.
        """
        arguments = changes, scenarios, by, surplus, revenue, distance, weight, filter
        task = _create_prediction_request(self.get_model_reference(fit), *arguments)
        return self._run_analysis(task, options)

    def estimate_elasticities(
        self,
        fit: AnyModel,
        columns: str | Sequence[str],
        *,
        weight: str | None = None,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult":
        """Estimate each share's elasticity with respect to columns."""
        task = tasks.ElasticityRequest(
            self.get_model_reference(fit), _convert_to_tuple(columns), weight, filter
        )
        return self._run_analysis(task, options)

    def compare(
        self,
        first_fit: FitReference,
        second_fit: FitReference,
        *,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "AnalysisResult":
        """Score two fits on one cohort, as second minus first."""
        task = tasks.ComparisonRequest((get_fit_id(first_fit), get_fit_id(second_fit)), filter)
        return self._run_analysis(task, options)

    def get_analysis(self, job_id: str) -> "AnalysisResult":
        """Return the result of a finished analysis. This spends nothing."""
        from choiceledger.client.analysis_results import AnalysisResult

        job = self.get_job(job_id)
        if method_name := {"fit": "get_result", "search": "get_search"}.get(job.kind):
            raise JobError(f"job {job_id} is a {job.kind}; call {method_name}")
        return AnalysisResult(job)

    def _run_analysis(self, task: tasks.TaskRequest, options: JobOptions) -> "AnalysisResult":
        from choiceledger.client.analysis_results import AnalysisResult

        return AnalysisResult(self.wait(self.submit_task(task, **options).job_id))


def predict_on(
    model: GivenCoefficients,
    trips: "pd.DataFrame",
    changes: Expressions | None = None,
    *,
    dictionary: "Dictionary | None" = None,
    **options: Unpack[PredictionOptions],
) -> "LocalPrediction":
    """As `Client.predict_on`, without a consortium."""
    from choiceledger.client import given_models

    request = _create_prediction_request(model, changes, **options)
    prediction = given_models.create_local_prediction(request, dictionary)
    diaries = given_models.convert_frame(trips, given_models.list_needed_columns(prediction))
    return given_models.predict_locally(prediction, diaries, dictionary)


def _create_prediction_request(
    fit: ModelReference,
    changes: Expressions | None,
    scenarios: Mapping[str, Expressions] | None = None,
    by: str | Sequence[str] = (),
    surplus: str | None = None,
    revenue: Expressions | str | None = None,
    distance: Expressions | str | None = None,
    weight: str | None = None,
    filter: str | None = None,
) -> tasks.PredictionRequest:
    return tasks.PredictionRequest(
        fit,
        _convert_to_texts(changes or {}),
        {name: _convert_to_texts(scenario) for name, scenario in (scenarios or {}).items()},
        weight,
        _convert_to_tuple(by),
        surplus,
        _convert_amounts(revenue),
        _convert_amounts(distance),
        filter,
    )


def get_fit_id(fit: AnyModel) -> str:
    if isinstance(fit, GivenCoefficients):
        raise JobError("this needs a fit, and cannot use a model with given coefficients")
    reference = fit if isinstance(fit, str) else fit.reference
    if ":" in reference:
        raise JobError(
            f"{reference!r} is a restricted model, not a fit; write its model file with "
            "`job restrict --output` or write_model, and fit that"
        )
    return reference


def _convert_to_tuple(texts: str | Sequence[str]) -> tuple[str, ...]:
    return (texts,) if isinstance(texts, str) else tuple(texts)


def _convert_amounts(amounts: Expressions | str | None) -> dict[str, str] | str:
    return amounts if isinstance(amounts, str) else _convert_to_texts(amounts or {})


def _convert_to_texts(expressions: Expressions) -> dict[str, str]:
    if not isinstance(expressions, Mapping):
        raise JobError(
            f"expected a dictionary of expressions by mode or column, not {expressions!r}"
        )
    for key, value in expressions.items():
        if isinstance(value, Mapping):
            raise JobError(
                f"the value of {key!r} is not an expression; name scenarios in scenarios="
            )
    return {key: str(value) for key, value in expressions.items()}
