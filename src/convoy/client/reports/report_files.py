"""A report as JUnit XML, CSV, Parquet or JSON."""

import csv
import itertools
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING
from xml.etree import ElementTree

import msgspec

from convoy.client.base.files import FORMULA, atomic
from convoy.client.base.wording import warned
from convoy.client.reports import report_columns
from convoy.client.reports.report_columns import Column
from convoy.client.reports.report_page import page
from convoy.client.reports.verdict import RunReport, number
from convoy.errors import Refused
from convoy.scenario.resolve.settings import Setting
from convoy.text import printable

if TYPE_CHECKING:
    import pyarrow as pa


def writer_of(path: Path) -> Callable[[Sequence[RunReport], Path], object]:
    writers: dict[str, Callable[[Sequence[RunReport], Path], object]] = {
        ".xml": _write_junit,
        ".html": lambda runs, path: path.write_text(page(runs), "utf-8"),
        ".csv": _write_csv,
        ".parquet": _write_parquet,
        ".json": lambda runs, path: path.write_bytes(
            msgspec.json.format(msgspec.json.encode({"runs": runs}))
        ),
    }
    if path.suffix.lower() not in writers:
        raise Refused(f"{path}: a report's file ends in .xml, .html, .csv, .parquet or .json")
    return writers[path.suffix.lower()]


def write(runs: Sequence[RunReport], path: Path) -> None:
    writer = writer_of(path)
    with atomic(path) as scratch:
        writer(runs, scratch)


def _columns(runs: Sequence[RunReport], with_parameters_units: bool) -> list[Column]:
    """All of them, under different names."""
    own = [
        Column(key, None, [getattr(run, "label" if key == "verdict" else key) for run in runs])
        for key in ("name", "id", "state", "passed", "verdict", "reason", "stopped_by")
    ]
    if any(run.coupling for run in runs):
        own.append(Column("coupling", None, [run.inexactness or "exact" for run in runs]))
    parameters = report_columns.parameters(runs, with_parameters_units)
    others = report_columns.figures(runs), report_columns.checks(runs), report_columns.warnings(runs)
    named: dict[str, Column] = {}
    for column in itertools.chain(own, parameters, *others):
        names = itertools.chain([column.name], (f"{column.name}~{copy}" for copy in itertools.count(2)))
        name = next(name for name in names if name.casefold() not in named)
        named[name.casefold()] = column._replace(name=name)
    return list(named.values())


def table(runs: Sequence[RunReport]) -> "pa.Table":
    import pyarrow as pa

    fields, arrays = [], []
    for column in _columns(runs, with_parameters_units=True):
        values, kinds = column.values, {type(value) for value in column.values if value is not None}
        if kinds == {bool}:
            kind = pa.bool_()
        elif kinds == {int} or (not kinds and column.name.endswith(".first_step")):
            fits = all(value < 1 << 63 for value in values if isinstance(value, int))
            kind = pa.int64() if fits else pa.uint64()
        elif kinds <= {int, float} and column.name not in ("reason", "stopped_by"):
            kind, values = pa.float64(), [None if value is None else float(value) for value in values]
        else:
            kind, values = pa.string(), [None if value is None else str(value) for value in values]
        fields.append(pa.field(column.name, kind, metadata={"unit": column.unit} if column.unit else None))
        arrays.append(pa.array(values, kind))
    return pa.Table.from_arrays(arrays, schema=pa.schema(fields))


def _write_parquet(runs: Sequence[RunReport], path: Path) -> None:
    import pyarrow.parquet

    with path.open("wb") as file:
        pyarrow.parquet.write_table(table(runs), file, compression="zstd")


def _write_csv(runs: Sequence[RunReport], path: Path) -> None:
    def cell(value: Setting | None) -> Setting | None:
        if isinstance(value, bool):
            return number(value)
        return re.sub(FORMULA, r"'\1", value) if isinstance(value, str) else value

    with path.open("w", encoding="utf-8", newline="") as file:
        columns = _columns(runs, with_parameters_units=False)  # programs know them by a sweep's names
        rows = zip(*([column.heading, *column.values] for column in columns), strict=True)
        csv.writer(file, lineterminator="\n").writerows(map(cell, row) for row in rows)


def _write_junit(runs: Sequence[RunReport], path: Path) -> None:
    """A test case a run. A broken limit is a failure, and a run that did not finish is an error."""

    def add(parent: ElementTree.Element, tag: str, **attributes: object) -> ElementTree.Element:
        return ElementTree.SubElement(parent, tag, {k: printable(str(v)) for k, v in attributes.items()})

    failures = sum(run.verdict == "broke a limit" for run in runs)
    errors = sum(not run.passed for run in runs) - failures
    counts = {"tests": str(len(runs)), "failures": str(failures), "errors": str(errors)}
    root = ElementTree.Element("testsuites", counts)
    suite = add(root, "testsuite", name="convoy", skipped=0, **counts)
    for run in runs:
        case = add(suite, "testcase", classname="convoy", name=run.name)
        if not run.passed:
            tag = "failure" if run.verdict == "broke a limit" else "error"
            add(case, tag, type=run.verdict, message=run.reason).text = printable(run.reason or "")
        lines = [
            f"run = {run.id}",
            *filter(None, [run.inexactness]),
            *(f"{name} = {value}" for name, value in run.parameters.items()),
            *(f"{each.name} = {number(each.value) or 'none'} {each.unit or ''}" for each in run.figures),
            *(f"{each.name}.worst = {number(each.worst) or 'none'} {each.unit or ''}" for each in run.checks),
        ]
        add(case, "system-out").text = "\n".join(printable(line.strip()) for line in lines)
        if run.warnings:
            add(case, "system-err").text = printable(warned(run.warnings))
    ElementTree.indent(root)
    ElementTree.ElementTree(root).write(path, "utf-8", xml_declaration=True)
