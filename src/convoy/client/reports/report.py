"""The verdicts on a batch's runs."""

from collections.abc import Callable, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from convoy.client.reports.verdict import RunReport, run_report
from convoy.scenario.resolve.settings import aligned, varied
from convoy.wire.messages.status import RunStatus
from convoy.wire.messages.verdicts import Judgement

if TYPE_CHECKING:
    import pyarrow as pa


class Report(Struct):
    """Each run's verdict, checks and figures."""

    runs: list[RunReport]

    @property
    def passed(self) -> bool:
        return all(run.passed for run in self.runs)

    def table(self) -> "pa.Table":
        """A row for each run. A field's metadata has its unit."""
        from convoy.client.reports.report_files import table

        return table(self.runs)

    def write(self, path: str | PathLike[str]) -> None:
        """Write `.xml` (JUnit), `.html`, `.csv`, `.parquet` or `.json`, whole or not at all."""
        from convoy.client.reports.report_files import write

        write(self.runs, Path(path))


def assemble(runs: Sequence[RunStatus], judgement_of: Callable[[str], Judgement | None]) -> Report:
    judgements = [judgement_of(run.id) or Judgement() for run in runs]
    alike = aligned([(each.settings, each.basis) for each in judgements])
    pairs = zip(judgements, alike, strict=True)
    judgements = [each if own is each.settings else replace(each, settings=own) for each, own in pairs]
    known = [each.settings for each in judgements if each.settings]
    shown = varied(known) if len(runs) > 1 else [name for each in known for name in each]
    return Report([run_report(*pair, shown) for pair in zip(runs, judgements, strict=True)])
