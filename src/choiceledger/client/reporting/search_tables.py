"""The ranking of a search, as a table."""

from collections.abc import Mapping, Sequence

from choiceledger.api.jobs import SearchMember
from choiceledger.client.reporting.formatting import Row, Table, format_number

_FOOTNOTES = (
    "Differences are from rank 1, on one cohort. The AIC and BIC have twice the standard error.",
    "A range of ranks is unresolved: the 95% intervals of the differences permit any of them.",
    "Each model is a fit with the ID under Job, as in `choiceledger job show ID`.",
)


def create_ranking_table(members: Sequence[SearchMember]) -> Table:
    header = "Rank", "Resolved to", "Job", "Model", "Options", "Status", "Parameters"
    rows: list[Row] = [(*header, "Log-likelihood", "Std. error", "AIC", "BIC")]
    for member in members:
        numbers, ranks = ["-"] * 4, "-"
        if member.rank is not None:
            error = member.difference_standard_error
            values = member.log_likelihood_difference, error
            criteria = member.aic_difference, member.bic_difference
            numbers = [format_number(value or 0.0, error) for value in (*values, *criteria)]
            ranks = f"{member.best_rank} to {member.worst_rank}"
        status = "partly converged" if member.partly_converged else "NOT CONVERGED"
        rows.append(
            (
                str(member.rank or "-"),
                str(member.rank) if member.is_rank_resolved else ranks,
                member.job_id,
                member.name,
                format_options(member.options),
                "converged" + ", warnings" * bool(member.warnings) if member.converged else status,
                str(member.parameter_count),
                *numbers,
            )
        )
    return Table("Ranking", rows, len(header) - 1, footnotes=_FOOTNOTES)


def format_options(options: Mapping[str, str]) -> str:
    """Write a dropped parameter as -NAME, and leave out one that is kept."""
    items = ((name, label) for name, label in options.items() if label != "kept")
    return " ".join(f"-{name}" if x == "dropped" else f"{name}={x}" for name, x in items)
