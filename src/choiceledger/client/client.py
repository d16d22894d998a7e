"""The researcher's Python API."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Unpack

import msgspec

from choiceledger.api import jobs as api
from choiceledger.api import tasks
from choiceledger.client.analysis import AnalysisClient, AnyModel, FitReference, get_fit_id
from choiceledger.client.errors import JobError
from choiceledger.client.jobs import JobOptions, ModelSource, read_model_source
from choiceledger.privacy.accounting import DEFAULT_DELTA

if TYPE_CHECKING:
    import pandas as pd

    from choiceledger.client.reporting.model_tables import ModelTable
    from choiceledger.client.results import FitResult, ModelEstimates
    from choiceledger.client.search_results import SearchResult

# Paths of model files or catalogs, whose stems name them, or their paths or texts by name.
SearchSources = ModelSource | Iterable[ModelSource] | Mapping[str, ModelSource]
# One query of a search may take as long as several fits.
_SEARCH_TIMEOUT_SECONDS = 3600.0


class Client(AnalysisClient):
    """A researcher's connection to a consortium. `JobClient` describes the arguments."""

    def get_columns(self) -> "pd.DataFrame":
        """Return the data dictionary, with the share of residents whose node has each column."""
        from choiceledger.client.dictionary import create_column_table, fetch_columns

        return create_column_table(fetch_columns(self._connection))

    def plan(
        self,
        model: SearchSources | None = None,
        *,
        purpose: str,
        epsilon: float | None = None,
        precision: float | None = None,
        delta: float = DEFAULT_DELTA,
        sample: api.Sample = "all",
        iterations: int | None = None,
        start_from: "FitReference | None" = None,
        usable_percent: float | None = None,
    ) -> api.Plan:
        """Forecast a job's cohort, the allowance left and any model's precision, at no charge.

        Args:
            model: a model file, or what `search` takes.
            usable_percent: the share of residents with at least one trip that the model uses.
                Without it, a model with a filter or weight gets no single forecast of precision.
        """
        task = None if model is None else _create_planned_task(model, iterations, start_from)
        request = api.PlanRequest(
            task=task,
            purpose=purpose,
            epsilon=epsilon,
            precision=msgspec.UNSET if precision is None else precision,
            delta=delta,
            sample=sample,
            usable_percent=usable_percent,
        )
        return self._connection.request_document("POST", "/v1/plan", api.Plan, request)

    def fit(
        self,
        model: ModelSource,
        *,
        iterations: int | None = None,
        proposer: tasks.Proposer = "surrogate",
        start_from: "FitReference | None" = None,
        **options: Unpack[JobOptions],
    ) -> "FitResult":
        """Submit a fit and wait for its result. Interrupting the call leaves the job running."""
        job = self.submit_fit(
            model, iterations=iterations, proposer=proposer, start_from=start_from, **options
        )
        return self.get_result(self.wait(job.job_id).job_id)

    def submit_fit(
        self,
        model: ModelSource,
        *,
        iterations: int | None = None,
        proposer: tasks.Proposer = "surrogate",
        start_from: "FitReference | None" = None,
        **options: Unpack[JobOptions],
    ) -> api.JobStatus:
        """Start a fit and return at once.

        Args:
            iterations: an exact number of steps. By default the fit stops when it is done.
            start_from: a finished fit whose estimates start the parameters of the same names.
                If it is of the same model, its measurements count too.
        """
        from choiceledger.tasks.search.catalog import is_catalog

        if is_catalog(text := read_model_source(model)):
            raise JobError("the model file has options, so it is a catalog; use `search`")
        start_id = None if start_from is None else get_fit_id(start_from)
        return self.submit_task(tasks.FitRequest(text, iterations, proposer, start_id), **options)

    def extend(self, fit: FitReference, **options: Any) -> "FitResult":
        """Continue a finished fit from the measurements that it paid for, as a new job.

        options are `JobOptions`. The purpose and the sample are those of fit.
        """
        return self.get_result(self.wait(self.submit_extension(fit, **options).job_id).job_id)

    def submit_extension(self, fit: FitReference, **options: Any) -> api.JobStatus:
        """As `extend`, but return at once."""
        job = self.get_job(get_fit_id(fit))
        options = {"purpose": job.purpose, "sample": job.sample} | options
        return self.submit_task(tasks.ExtensionRequest(get_fit_id(fit)), **options)

    def search(self, models: SearchSources, **options: Unpack[JobOptions]) -> "SearchResult":
        """Fit and rank model files, or the variants of catalogs, and wait for the result."""
        return self.get_search(self.wait(self.submit_search(models, **options).job_id).job_id)

    def submit_search(self, models: SearchSources, **options: Unpack[JobOptions]) -> api.JobStatus:
        """Start a search and return at once."""
        options.setdefault("query_timeout_seconds", _SEARCH_TIMEOUT_SECONDS)
        return self.submit_task(tasks.SearchRequest(_read_search_files(models)), **options)

    def get_search(self, job_id: str) -> "SearchResult":
        """Return the result of a finished search. This spends nothing."""
        from choiceledger.client.search_results import SearchResult

        return SearchResult(self.get_details(job_id), self.get_result)

    def calibrate(
        self,
        fit: AnyModel,
        targets: Mapping[str, float] | None = None,
        *,
        weight: str | None = None,
        filter: str | None = None,
        **options: Unpack[JobOptions],
    ) -> "FitResult":
        """Adjust the constants of fit to each mode's share in targets, or to the observed shares.

        The result can be used wherever a fit can.
        """
        shares = {
            mode: float(share) for mode, share in dict({} if targets is None else targets).items()
        }
        task = tasks.CalibrationRequest(self.get_model_reference(fit), shares, weight, filter)
        job = self.submit_task(task, **options)
        return self.get_result(self.wait(job.job_id).job_id)

    def get_result(self, job_id: str) -> "FitResult":
        """Return the result of a finished fit or calibration."""
        from choiceledger.client.results import FitResult

        return FitResult(self.get_details(job_id))

    def create_table(
        self, models: "Iterable[str | ModelEstimates] | Mapping[str, str | ModelEstimates]"
    ) -> "ModelTable":
        """Set models side by side. This spends nothing.

        A model is a result or an argument of `get_estimates`. A mapping's keys label the columns.
        """
        from choiceledger.client.reporting.model_tables import ModelTable, assign_labels

        def resolve_model(model: "str | ModelEstimates") -> "ModelEstimates":
            return self.get_estimates(model) if isinstance(model, str) else model

        if isinstance(models, Mapping):
            return ModelTable({label: resolve_model(model) for label, model in models.items()})
        results = map(resolve_model, [models] if isinstance(models, str) else models)
        return ModelTable(assign_labels(results))

    def write_report(
        self,
        job_id: str | Iterable[str],
        path: str | os.PathLike[str],
        *,
        ratios: Mapping[str, tuple[str, str]] | None = None,
    ) -> None:
        """Write one job, or a study's jobs, as one HTML file. It replaces only another report.

        ratios maps a title to a numerator and a denominator for the first fit's `compute_ratio`.
        """
        from choiceledger.client.reporting.report import Section, write_report
        from choiceledger.client.reporting.values_of_time import create_ratio_tables

        jobs = list(map(self.get_details, [job_id] if isinstance(job_id, str) else job_id))
        if not jobs:
            raise JobError("a report needs at least one job")
        ratio_tables = create_ratio_tables(jobs, ratios or {})
        is_single_fit = [details.job.kind for details in jobs] == ["fit"]
        steps = self.get_steps(jobs[0].job.job_id) if is_single_fit else []
        sections = [Section(job, steps, item) for job, item in zip(jobs, ratio_tables, strict=True)]
        write_report(path, sections)


def _read_search_files(models: SearchSources) -> dict[str, str]:
    if isinstance(models, Mapping):
        return {name: read_model_source(model) for name, model in models.items()}
    files: dict[str, str] = {}
    for model in [models] if isinstance(models, str | os.PathLike) else models:
        is_text = isinstance(model, str) and "\n" in model
        name = f"model{len(files) + 1}" if is_text else Path(model).stem
        if name in files:
            raise JobError(f"two files are named {name!r}; rename one, or give it only once")
        files[name] = read_model_source(model)
    return files


def _create_planned_task(
    models: SearchSources, iterations: int | None, start_from: "FitReference | None"
) -> tasks.FitRequest | tasks.SearchRequest:
    from choiceledger.tasks.search.catalog import is_catalog

    files = _read_search_files(models)
    if len(files) == 1 and not is_catalog(text := next(iter(files.values()))):
        start_id = None if start_from is None else get_fit_id(start_from)
        return tasks.FitRequest(text, iterations, start_from=start_id)
    if iterations or start_from:
        raise JobError("a search takes neither --iterations nor --start-from")
    return tasks.SearchRequest(files)
