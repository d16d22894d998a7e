"""The results of finished analyses."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from choiceledger.client.results import JobResult
from choiceledger.queries.results import ResultTable

if TYPE_CHECKING:
    import pandas as pd

_FIELDS = ("value", "noise", "standard_error", "lower", "upper", "p_value")


class AnalysisResult(JobResult):
    """The result of any job but a fit."""

    def to_dataframe(self) -> "pd.DataFrame":
        """Return value and noise by statistic, and any standard_error, lower, upper and p_value."""
        frame = _create_frame(self.statistics.values())
        return frame.set_axis(list(self.statistics)).rename_axis("statistic")

    @property
    def tables(self) -> dict[str, "pd.DataFrame"]:
        """The same numbers by table title, indexed by segment. note explains a missing value.

        A frame's `attrs["estimands"]` names what its intervals cover, by kind of statistic.
        """
        return create_table_frames(self.job.tables)


def create_table_frames(tables: Iterable[ResultTable]) -> dict[str, "pd.DataFrame"]:
    import pandas as pd

    frames = {}
    for table in tables:
        keys = pd.MultiIndex.from_tuples([row.keys for row in table.rows], names=table.key_names)
        frame = _create_frame(table.rows)
        frame = frame.mask(frame["value"].isna()).assign(note=[row.note for row in table.rows])
        frames[table.title] = frame.set_axis(keys if keys.nlevels > 1 else keys.get_level_values(0))
        frames[table.title].attrs["estimands"] = {
            name: item.description for name, item in table.estimands.items()
        }
    return frames


def _create_frame(items: Iterable[object]) -> "pd.DataFrame":
    import pandas as pd

    rows = [[getattr(item, field) for field in _FIELDS] for item in items]
    frame = pd.DataFrame(rows, columns=_FIELDS, dtype=float)
    return frame.drop(columns=[field for field in _FIELDS[2:] if frame[field].isna().all()])
