"""The results of finished jobs, and of restricted models derived from a fit."""

import dataclasses
import math
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.api.jobs import JobDetails, JobStatus, ParameterEstimate, Statistic
from choiceledger.client.derived import restricted_models
from choiceledger.client.derived.ratios import Ratio, RatioStatistic, compute_ratio
from choiceledger.client.derived.restrictions import (
    list_curved_moves,
    list_inaccuracies,
    list_skewed_moves,
    restrict_estimate,
)
from choiceledger.client.errors import JobError
from choiceledger.client.reporting import activitysim, activitysim_model, tables
from choiceledger.client.reporting.formatting import format_p_value, format_table
from choiceledger.client.reporting.output_files import write_output_file, write_output_files
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.likelihood_ratios import (
    LikelihoodRatio,
    QuadraticModel,
    estimate_likelihood_ratio,
)
from choiceledger.model.restrictions import RestrictionError
from choiceledger.model.specification import parse_model
from choiceledger.queries.intervals import compute_interval
from choiceledger.tasks.requests import GivenCoefficients

if TYPE_CHECKING:
    import pandas as pd


class JobResult:
    """A finished job.

    Attributes:
        job: everything that `Client.get_job` returns.
        converged: whether all the numbers can be used. If not, warnings says why.
        statistics: by name, a value and the standard deviation of its noise.
        estimand: names the quantity that the intervals cover.
    """

    def __init__(self, job: JobStatus) -> None:
        if job.state != "finished":
            raise JobError(f"job {job.job_id} is {job.state}, not finished")
        self.job = job
        self.job_id = job.job_id
        self.converged = job.converged
        self.warnings = job.warnings
        self.estimand = job.estimand
        self.statistics: dict[str, Statistic] = job.statistics

    def __repr__(self) -> str:
        return self.summary()

    def summary(self) -> str:
        """Return the status, warnings, estimates and statistics as text."""
        return tables.format_job(self.job)


class ModelEstimates:
    """Estimates with standard errors that cover sampling error and privacy noise.

    Attributes:
        job: the fit that they come from.
        estimates, standard_errors: by parameter name; NaN if a parameter is undetermined. The
            standard error is 0 if a restriction fixes the parameter.
        restrictions: the equations imposed on that fit, if any.
    """

    def __init__(
        self,
        job: JobStatus,
        model_text: str,
        values: NDArray[np.float64],
        covariance: NDArray[np.float64],
        restrictions: tuple[str, ...] = (),
    ) -> None:
        self.job = job
        self.model_text = model_text
        self.restrictions = restrictions
        errors = np.sqrt(np.abs(np.diag(covariance)))
        self.estimates: dict[str, float] = dict(zip(job.parameters, values.tolist(), strict=True))
        self.standard_errors: dict[str, float] = dict(
            zip(job.parameters, errors.tolist(), strict=True)
        )
        self._values, self._covariance = values, covariance
        self._linear_covariance = covariance
        self._columns: Sequence[ColumnDefinition] = ()

    @property
    def reference(self) -> str:
        """How commands name these estimates: `base`, or `base: b_rain = 0`."""
        return f"{self.job.job_id}: {', '.join(self.restrictions)}".removesuffix(": ")

    @property
    def parameters(self) -> dict[str, ParameterEstimate]:
        """The estimates as a job's JSON has them."""
        parameters = {}
        for name, recorded in self.job.parameters.items():
            value, error = self.estimates[name], self.standard_errors[name]
            if not self.restrictions:
                parameters[name] = recorded
            elif math.isnan(error):
                parameters[name] = ParameterEstimate(recorded.estimate, None)
            else:
                interval = compute_interval(name, value, error)
                parameters[name] = ParameterEstimate(value, error, *interval)
        return parameters

    @property
    def covariance(self) -> "pd.DataFrame":
        """The covariance matrix of the estimates, labelled by parameter name."""
        import pandas as pd

        names = list(self.estimates)
        return pd.DataFrame(self._covariance, index=names, columns=names, copy=True)

    def to_dataframe(self) -> "pd.DataFrame":
        """Return estimate, standard_error, t_ratio and the 95% interval, by parameter.

        An unbounded side of an interval is infinite.
        """
        import pandas as pd

        rows = {}
        for name, parameter in self.parameters.items():
            estimate, error = self.estimates[name], self.standard_errors[name]
            t_ratio = estimate / error if error else np.nan
            rows[name] = (estimate, error, t_ratio, *tables.get_interval(name, parameter))
        columns = ["estimate", "standard_error", "t_ratio", "lower", "upper"]
        return pd.DataFrame.from_dict(rows, "index", columns=columns).rename_axis("parameter")

    def compute_ratio(
        self,
        numerator: str,
        denominator: str,
        *,
        scale: float = 1.0,
        statistic: RatioStatistic = "median",
        confidence: float = 0.95,
    ) -> Ratio:
        """Return the median or mean over residents of scale * numerator / denominator.

        With times in minutes, `compute_ratio("b_time", "b_cost", scale=60)` is the value of an
        hour. Each side may be a sum, such as "b_time + b_time_work". Name a random coefficient as
        utilities do, without .mu or .mean.
        """
        self._require_usable()
        return compute_ratio(
            parse_model(self.model_text),
            self._values,
            self._covariance,
            (numerator, denominator),
            scale,
            statistic,
            confidence,
        )

    def export_coefficients(
        self, path: str | os.PathLike[str], *, statistic: RatioStatistic | None = None
    ) -> list[Path]:
        """Write an ActivitySim coefficient file, and return the paths of all the files written.

        Files beside it hold the nests, and the expressions that draw each person's random
        coefficients. statistic replaces those coefficients with one value, which changes forecasts.
        """
        self._require_usable()
        texts = activitysim.format_files(
            parse_model(self.model_text),
            self.estimates,
            self.standard_errors,
            statistic,
            self.reference,
        )
        main = Path(path)
        paths = {"": main} | {
            suffix: main.parent / f"{main.stem}{suffix}" for suffix in activitysim.EXTRA_SUFFIXES
        }
        # A file of an earlier export that stayed would apply another model's nests or draws.
        texts_by_path = {output_path: texts.get(suffix) for suffix, output_path in paths.items()}
        write_output_files(texts_by_path, "a coefficient file", activitysim.SIGNATURE)
        return [paths[suffix] for suffix in texts]

    def export_activitysim(
        self,
        path: str | os.PathLike[str],
        *,
        segments: Sequence[str] = activitysim_model.DEFAULT_SEGMENTS,
        statistic: RatioStatistic | None = None,
    ) -> list[Path]:
        """Write an ActivitySim component, and return the paths of all the files written.

        path is that of the utility specification. The coefficients, their template for segments,
        the settings with the nests, and the covariance are beside it. statistic is as for
        `export_coefficients`.
        """
        self._require_usable()
        model, main = parse_model(self.model_text), Path(path)
        if main.suffix != ".csv":
            raise JobError(
                f"ActivitySim needs a specification whose name ends with .csv, not {path}"
            )
        arguments = self.estimates, self.standard_errors, statistic, self.reference
        texts = activitysim_model.format_component(
            model,
            self._columns,
            activitysim.format_files(model, *arguments),
            dict(zip(self.estimates, self._linear_covariance.tolist(), strict=True)),
            main.stem,
            segments,
        )
        files = {main.parent / f"{main.stem}{suffix}": text for suffix, text in texts.items()}
        write_output_files(files, "a file for ActivitySim", activitysim.SIGNATURE)
        return [output_path for output_path, text in files.items() if text]

    def to_given_model(self) -> GivenCoefficients:
        """Return the model with these estimates, as a task takes it."""
        self._require_usable()
        if not (self.job.converged and np.isfinite(self._covariance).all()):
            raise JobError(f"job {self.job.job_id} has not converged")
        covariance = self._linear_covariance.tolist()
        return GivenCoefficients(
            self.reference, self.model_text, self.estimates, covariance, self.job.job_id
        )

    def _require_usable(self) -> None:
        if not (self.job.converged or self.job.partly_converged):
            raise JobError(f"job {self.job.job_id} has not converged, so its estimates are invalid")


class FitResult(JobResult, ModelEstimates):
    """A finished fit or calibration. If `job.partly_converged`, only some estimates are NaN."""

    def __init__(self, details: JobDetails) -> None:
        job = details.job
        if job.kind not in ("fit", "calibrate"):
            advice = f"; name one of its models, such as {job.job_id}.1" * (job.kind == "search")
            raise JobError(f"job {job.job_id} is not a fit{advice}")
        JobResult.__init__(self, job)
        parameters = job.parameters.values()
        is_determined = np.array([item.standard_error is not None for item in parameters])
        values = np.where(is_determined, [item.estimate for item in parameters], np.nan)
        linear_covariance = np.where(
            np.outer(is_determined, is_determined),
            np.array(details.covariance or np.nan, np.float64),
            np.nan,
        )
        # The job's standard errors allow for skew, and its covariance does not.
        errors = np.array([item.standard_error for item in parameters], np.float64)
        linear_errors = np.sqrt(np.abs(np.diag(linear_covariance)))
        self._skew_factors = factors = np.divide(
            errors, linear_errors, out=np.ones_like(errors), where=linear_errors > 0
        )
        covariance = np.outer(factors, factors) * linear_covariance
        self._quadratic = details.quadratic and QuadraticModel(
            np.array(details.quadratic.inverse_hessian, np.float64),
            np.array(details.quadratic.noise_covariance, np.float64),
            details.quadratic.hessian_error,
        )
        ModelEstimates.__init__(self, job, details.model, values, covariance)
        self._linear_covariance, self._columns = linear_covariance, details.columns
        self.standard_errors = dict(zip(job.parameters, errors.tolist(), strict=True))

    def restrict(self, *equations: str, drop: str | Iterable[str] = ()) -> "RestrictedResult":
        """Derive a restricted model and test it against this fit. This spends nothing.

        Args:
            equations: linear in the parameters, such as "b_wait = 2 * b_time" or "b_time.sd = 0".
            drop: coefficients to set to 0.
        """
        self._require_usable()
        names = " ".join([drop] if isinstance(drop, str) else drop).replace(",", " ").split()
        restrictions = [*(f"{name} = 0" for name in names), *equations]
        if not restrictions:
            raise RestrictionError("give an equation, such as 'b_wait = b_time', or a name to drop")
        return RestrictedResult(self, tuple(" ".join(text.split()) for text in restrictions))


class RestrictedResult(ModelEstimates):
    """A restricted model, derived from a fit's estimates and covariance.

    Attributes:
        test: the Wald test of all the restrictions together.
        individual_tests: the Wald test of each restriction alone.
        aic_difference, bic_difference: this model's criterion minus the fit's. Negative favours
            this model. They are NaN if the fit did not record its Hessian.
        aic_interval, bic_interval: their 95% intervals. One that contains 0 leaves the criterion
            unresolved. The upper end is infinite if the restrictions are rejected.
        is_accurate: whether the estimates stand in for a fit of this model. If not, warnings says
            why. The tests hold in either case.
    """

    def __init__(self, fit: FitResult, restrictions: tuple[str, ...]) -> None:
        model = parse_model(fit.model_text)
        estimate = restrict_estimate(model, fit._values, fit._linear_covariance, restrictions)
        covariance = np.outer(fit._skew_factors, fit._skew_factors) * estimate.covariance
        super().__init__(fit.job, fit.model_text, estimate.values, covariance, restrictions)
        self._linear_covariance, self._columns = estimate.covariance, fit._columns
        self.test = restrict_estimate(model, fit._values, fit._covariance, restrictions).test
        self.individual_tests = tuple(
            restrict_estimate(model, fit._values, fit._covariance, [equation]).test
            for equation in restrictions
        )
        ratio, removed_count = LikelihoodRatio(), self.test.degrees_of_freedom
        if fit._quadratic:
            ratio = estimate_likelihood_ratio(estimate, fit._quadratic)
        self.aic_difference, self.aic_interval = ratio.compute_criterion(2 * removed_count)
        self.bic_difference, self.bic_interval = ratio.compute_criterion(
            math.log(fit.job.cohort_size) * removed_count
        )
        inaccuracies = list_inaccuracies(
            model, dataclasses.replace(estimate, test=self.test), self.individual_tests
        )
        with np.errstate(invalid="ignore", divide="ignore"):
            distances = np.abs(estimate.values - fit._values) / list(fit.standard_errors.values())
        inaccuracies += list_skewed_moves(model, distances, fit._skew_factors)
        inaccuracies += list_curved_moves(model, fit._values, estimate)
        self.is_accurate = not inaccuracies
        self.warnings = (*inaccuracies, *fit.warnings)

    def __repr__(self) -> str:
        return self.summary()

    def summary(self) -> str:
        """Return the status, warnings, tests and estimates as text."""
        status = "accurate" if self.is_accurate else "INACCURATE: do not use these estimates"
        facts = [
            ("Derived from", f"job {self.job.job_id}, at no charge"),
            ("AIC difference", _format_criterion(self.aic_difference, *self.aic_interval)),
            ("BIC difference", _format_criterion(self.bic_difference, *self.bic_interval)),
            ("Verdict", status),
            *(("WARNING", text) for text in self.warnings),
        ]
        tests = [(test.restriction, test) for test in self.individual_tests]
        if len(tests) > 1:
            tests.append(("All together", self.test))
        test_rows = [("Restriction", "Wald statistic", "Degrees of freedom", "p-value")] + [
            (
                name,
                f"{test.statistic:.2f}",
                f"{test.degrees_of_freedom}",
                format_p_value(test.p_value),
            )
            for name, test in tests
        ]
        parameter_rows = tables.tabulate_estimates(self.parameters)
        return "\n\n".join(
            [format_table(facts, 2), format_table(test_rows), format_table(parameter_rows)]
        )

    def write_model(self, path: str | os.PathLike[str]) -> None:
        """Write the restricted model's file, for a fit of its own."""
        text = restricted_models.format_restricted_model(
            self.model_text, self.restrictions, self.reference
        )
        write_output_file(path, text, "a restricted model", restricted_models.SIGNATURE)

    def to_dict(self) -> dict[str, Any]:
        """Return what `job restrict --json` prints."""
        names = (
            *("restrictions", "test", "individual_tests", "aic_difference", "bic_difference"),
            *("aic_interval", "bic_interval", "is_accurate", "warnings", "parameters"),
        )
        fields = {"job_id": self.job.job_id} | {name: getattr(self, name) for name in names}
        # JSON has null for NaN and for an infinite end.
        return msgspec.json.decode(msgspec.json.encode(fields), type=dict[str, Any])

    def _require_usable(self) -> None:
        if not self.is_accurate:
            raise JobError(f"{self.warnings[0]}; fit the restricted model to get its estimates")


def _format_criterion(value: float, lower: float, upper: float) -> str:
    if math.isnan(value):
        return "unresolved, because the fit did not record its Hessian; use `compare`"
    interval = f"{lower:+.1f} to {upper:+.1f}" if upper < math.inf else f"above {lower:+.1f}"
    favoured = "favours the fit" if lower > 0 else "favours the restricted model"
    return f"{value:+.1f} (95%: {interval}), {'unresolved' if lower <= 0 <= upper else favoured}"
