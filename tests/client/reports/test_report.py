import csv
from types import SimpleNamespace
from xml.etree import ElementTree

import pyarrow.parquet
import pytest
from bs4 import BeautifulSoup
from msgspec.structs import replace
from support.client import status_of

from convoy.client.api.judging import Judging
from convoy.client.reports.report import assemble
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve.settings import Basis
from convoy.wire.messages.status import Warnings
from convoy.wire.messages.verdicts import CheckResult, FigureResult, Judgement, Plot

STORED_NOTE = "The initial values did not settle; the run went on from the last reading."
ODD = "=1+1 <script>alert(1)</script> & \x1b"


def judgement(worst=1.0, first_step=None, figures=(), plot=None, **settings):
    check = CheckResult("cool", first_step is None, worst, first_step, 0, "u.x", "K", None, 2.0, plot)
    return Judgement(0.1, settings, [check], [FigureResult(*each) for each in figures])


def report_of(*judgements, **status):
    runs = [status_of(id=f"b1-{n}", **status) for n in range(len(judgements))]
    return assemble(runs, lambda id: judgements[int(id[3:])])


@pytest.mark.parametrize(
    ("found", "status", "verdict", "check"),
    [
        (judgement(), {}, "passed", [True]),
        (judgement(3.0, 7), {}, "broke a limit", [False]),
        (judgement(3.0, 7), {"state": "failed"}, "broke a limit", [False]),
        (judgement(), {"state": "cancelled"}, "did not finish", [None]),
        (judgement(), {"confirmed_step": 10}, "did not finish", [None]),
        (None, {"state": "stalled", "saved_step": None}, "not judged", []),
        (None, {"state": "stalled"}, "did not finish", []),
        (judgement(), {"notes": [STORED_NOTE]}, "not judged", [True]),  # bug 2380
        (judgement(3.0, 7), {"notes": [STORED_NOTE]}, "broke a limit", [False]),
        (judgement(None), {}, "not judged", [None]),
        (Judgement(error="no such signal", refused=True), {}, "not judged", []),
    ],
)
def test_only_a_finished_run_whose_checks_saw_their_rows_passes(found, status, verdict, check):
    (run,) = report_of(found, **status).runs
    assert (run.verdict, run.passed, bool(run.reason)) == (verdict, verdict == "passed", verdict != "passed")
    assert [each.passed for each in run.checks] == check


def test_text_stays_text_in_every_file(tmp_path):
    plot = Plot(1, 1, [0.0, float("inf")], [0.0, float("inf")])
    report = report_of(judgement(float("inf"), 1, plot=plot, label=ODD), judgement(label="-"), name=ODD)
    for kind in ("csv", "xml", "html"):
        report.write(tmp_path / f"r.{kind}")
    with (tmp_path / "r.csv").open() as file:
        assert [row["label"] for row in csv.DictReader(file)] == [f"'{ODD}", "'-"]
    assert ElementTree.parse(tmp_path / "r.xml").find(".//testcase").get("name").startswith(ODD[:-1])
    page = BeautifulSoup((tmp_path / "r.html").read_text(), "html.parser")
    assert not page.script and ODD[:-1] in page.h2.text and "inf" not in page.polygon["points"]


def test_columns_that_clash_or_mix_types_lose_nothing(tmp_path):
    first = judgement(figures=[("name", 1, None), ("peak", 2**64 - 1, "K")], setting=1.5)
    second = judgement(figures=[("name", 0.5, None), ("peak", 7.0, "degC")], setting="two")
    report_of(first, second).write(tmp_path / "r.parquet")
    table = pyarrow.parquet.read_table(tmp_path / "r.parquet")
    assert table.select(["setting", "name~2", "peak", "peak~2"]).to_pydict() == {
        "setting": ["1.5", "two"], "name~2": [1, 0.5], "peak": [2**64 - 1, None], "peak~2": [None, 7],
    }  # fmt: skip
    assert table.schema.field("peak~2").metadata == {b"unit": b"degC"}


def test_a_page_calls_no_run_passed_that_had_no_checks(tmp_path):
    report_of(Judgement(), Judgement(), judgement()).write(tmp_path / "r.html")
    page = BeautifulSoup((tmp_path / "r.html").read_text(), "html.parser")
    assert page.h1.text == "3 runs: 2 finished with no checks, 1 passed"
    assert [cell.text for cell in page.select("td.passed")] == ["passed"]


def test_nor_does_a_table(tmp_path):
    report = report_of(Judgement(), judgement())
    report.write(tmp_path / "r.csv")
    verdicts = [row["verdict"] for row in csv.DictReader((tmp_path / "r.csv").read_text().splitlines())]
    assert verdicts == report.table()["verdict"].to_pylist() == ["finished with no checks", "passed"]


def test_an_axis_has_the_digits_that_tell_its_labels_apart(tmp_path):
    plot = Plot(last_step=4_000_002, stride=2_000_002, low=[101324.98, 101325.0], high=[101325.0, 101325.04])
    check = CheckResult("tight", False, 101325.04, 1, 1, "u.p", "Pa", None, 101325.0, plot)
    report_of(Judgement(1.0, {}, [check], [])).write(tmp_path / "r.html")
    labels = [each.text for each in BeautifulSoup((tmp_path / "r.html").read_text(), "html.parser")("text")]
    assert labels[:3] == ["101325 Pa", "101325.04 Pa", "101324.98 Pa"]
    assert (labels[3], labels[-1]) == ("0 s", "4000002 s")


@pytest.mark.parametrize(
    ("kind", "text"),
    [
        ("html", "u warned in 5 steps, first in step 6"),
        ("xml", "u warned in 5 steps, first in step 6"),
        ("csv", "u.warnings,u.first_warning_step"),
        ("json", '"first_step": 6'),
    ],
)
def test_every_file_has_the_warnings_of_a_run_that_passed(tmp_path, kind, text):
    report = report_of(judgement(), warnings={"u": Warnings(5, 6)})
    report.write(path := tmp_path / f"r.{kind}")
    assert report.passed and text in path.read_text()


@pytest.mark.parametrize(("unstarted", "judged"), [(3, 5), (600, 602)])
def test_a_report_fetches_the_settings_of_all_runs_that_never_started(unstarted, judged):
    runs = [status_of(id=f"b1-{n}") for n in range(2)]
    runs += [status_of(id=f"b1-{2 + n}", state="cancelled", saved_step=-1) for n in range(unstarted)]
    asked = []

    def judge(some, rules):
        asked.extend(some)
        return {run.id: judgement() for run in some}

    report = Judging.report(SimpleNamespace(status=lambda *_, brief: runs, judge=judge), "b1")
    assert len(asked) == judged
    assert [run.verdict for run in report.runs] == ["passed"] * 2 + ["did not finish"] * unstarted


def test_a_parquet_report_has_its_parameters_units(tmp_path):  # bug 5213
    known = Basis({"constants.air": Variable("", unit="degF")})
    found = (replace(judgement(**{"constants.air": air}), basis=known) for air in (14.0, 104.0))
    report_of(*found).write(tmp_path / "r.parquet")
    assert pyarrow.parquet.read_schema(tmp_path / "r.parquet").field("constants.air").metadata == {
        b"unit": b"degF"
    }
