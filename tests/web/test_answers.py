"""The dashboard and the HTML report say what `report` and `compare` say, in Chromium on a real fleet."""

import json
import re
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect
from support import fmus
from support.checker import until
from support.lab import Lab, var
from support.web import opened

from convoy import Client
from convoy.client.base.wording import duration
from convoy.client.reports.verdict import headline

pytestmark = pytest.mark.xdist_group("web-answers")
expect.set_options(timeout=60_000)

BIG = 2**53 + 1
TOP = 'checks.top = { signal = "a.y", max = 5 }\n'
PEAK = 'figures.peak = { signal = "a.y", take = "max" }\n'
EARLY = 'stops.enough = { signal = "a.t", max = 96.95 }\n'


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """`meter` gives y = p and its time t. It fails at `fails_at`, and is slow from `waits_at` on."""
    lab = Lab(tmp_path_factory.mktemp("answers"))
    parameters = {"p": 0, "fails_at": 1e9, "waits_at": 1e9}
    variables = [
        var(name, ref, "parameter", start) for ref, (name, start) in enumerate(parameters.items(), 1)
    ]
    variables += [var("y", 4, "output"), var("t", 5, "output"), var("spike", 6, "output")]
    lab.fmu(
        "meter",
        variables,
        step="if (t >= R[2]) return 3; if (t >= R[3]) usleep(100000);",
        get="R[4] = R[1]; R[5] = m->s.t; R[6] = m->s.k == 10 ? -INFINITY : 0;",
    )
    for name, unit, power, gears in (
        ("big", "kW", 5, ("drive", "back")),
        ("small", "W", 5000, ("back", "drive")),
    ):
        items = "".join(f'<Item name="{gear}" value="{value}"/>' for value, gear in enumerate(gears, 1))
        kind = f'<SimpleType name="G"><Enumeration>{items}</Enumeration></SimpleType>'
        gear = var("gear", 2, "output", kind="Enumeration", attrs='declaredType="G"')
        lab.fmu(
            name,
            [var("P", 1, "output", attrs=f'unit="{unit}"'), gear],
            xml={"definitions": f"<TypeDefinitions>{kind}</TypeDefinitions>"},
            get=f"R[1] = {power}; N[2] = {gears.index('drive') + 1};",
        )
    fmus.build("echo", lab.folder / "models/s", 3)
    try:
        lab.up(brokers=3, more="cores = 8")
        with Client(lab.dir / "profile.toml") as lab.client:
            yield lab
    finally:
        lab.down()


@pytest.fixture
def page(browser, fleet):
    with opened(browser, fleet.dir / "profile.toml") as page:
        page.set_viewport_size({"width": 1600, "height": 900})
        page.go = lambda place: page.goto(f"{page.origin}#/{place}")
        yield page


def car(fleet, name, more="", stop=1, **parameters):
    lines = "".join(f"parameters.{key} = {value}\n" for key, value in parameters.items())
    return fleet.scenario(name, {"a": ("meter", lines)}, top=more, stop=stop)


def ended(fleet, *scenarios):
    return fleet.client.wait(fleet.client.submit(scenarios))[0].batch


@contextmanager
def under_way(fleet, *scenarios):
    """The last of them has saved some rows, and the others have ended."""
    client = fleet.client
    batch = client.submit(scenarios).batch
    try:
        *others, last = client.status(batch)
        if others:
            client.wait(*others)
        until(lambda: (client.run(last.id).saved_step or 0) > 3)
        yield batch
    finally:
        client.cancel(batch)
        client.wait(batch)


def row(page, name):
    return page.locator("a.run-row", has=page.get_by_text(name, exact=True))


def plotted(page):
    return page.locator(".legend [data-remove]")


def expect_plotted(page, *names):
    expect(plotted(page)).to_have_count(len(names))
    assert [each.get_attribute("data-remove") for each in plotted(page).all()] == list(names)


def test_a_run_under_way_that_has_broken_its_limit_is_counted(page, fleet):
    cars = car(fleet, "short", TOP), car(fleet, "long", TOP, stop=9000, p=7, waits_at=1)
    with under_way(fleet, *cars) as batch:
        assert headline(fleet.client.report(batch).runs) == "2 runs: 1 passed, 1 broke a limit"
        page.go(f"batch/{batch}")
        expect(page.locator(".figure", has_text="Passed")).to_have_text("Passed1 of 2 runs1 broke a limit")
        expect(page.locator("section", has_text="Needs attention")).to_contain_text("long broke top")
        page.go(f"run/{batch}-2?tab=checks")
        expect(page.locator(".pill")).to_have_text(["running", "broke a limit"])
        expect(page.locator("tr", has_text="top")).to_contain_text("broken")


def test_counts_verdicts_and_figures_are_the_reports(page, fleet):
    late = EARLY + 'checks.late = { signal = "a.y", max = 5, from = 150 }\n'
    cars = [
        car(fleet, "good", TOP + PEAK, p=1),
        car(fleet, "unchecked"),
        car(fleet, "unjudged", late, stop=200),
        car(fleet, "crashed", TOP + PEAK, p=2.25, fails_at=0.5),
        car(fleet, "hot-crashed", TOP + PEAK, p=7.25, fails_at=0.5),
        car(fleet, "hot-cancelled", TOP + PEAK, stop=9000, p=8.25, waits_at=1),
    ]
    with under_way(fleet, *cars) as batch:
        pass
    report = fleet.client.report(batch).runs
    assert (
        headline(report)
        == "6 runs: 2 broke a limit, 1 passed, 1 finished with no checks, 1 not judged, 1 did not finish"
    )
    page.go(f"batch/{batch}")
    expect(page.locator(".figure", has_text="Passed")).to_have_text(
        "Passed1 of 6 runs2 broke a limit, 1 finished with no checks, 1 not judged, 1 did not finish"
    )
    for run in report:
        expect(row(page, run.name).locator(".state")).to_have_text(run.label.removeprefix("finished with "))
        for figure in run.figures:
            expect(row(page, run.name).locator(".number").first).to_have_text(f"{figure.value:g}")
    page.get_by_role("button", name="1 not judged").click()
    expect(page.locator("a.run-row .name")).to_have_text(["unjudged"])
    for run in report[-2:]:
        page.go(f"run/{run.id}")
        expect(page.locator(".notice.failed")).to_have_text(run.reason)
        expect(page.locator(".pill")).to_have_text([run.state, "broke a limit"])


def test_last_night_is_the_run_that_compare_takes(page, fleet):
    def night(*values):
        return ended(fleet, *(car(fleet, f"{n}/{name}", p=p) for n, (name, p) in enumerate(values)))

    first = night(("van", 1), ("twin", 2), ("twin", 3), ("bus", 4))
    night(("van", 9))
    second = night(("van", 9), ("twin", 2), ("twin", 3), ("bus", 4))
    pairs = json.loads(fleet.convoy("compare", "--json").stdout)["runs"]
    assert [(each["before"], each["verdict"]) for each in pairs[:3]] == [
        (f"{first}-1", "different"), (f"{first}-2", "identical"), (f"{first}-3", "identical")
    ]  # fmt: skip
    for number, pair in enumerate(pairs[:3], 1):
        with page.expect_request(f"**/api/comparison?id={second}-{number}&*") as asked:
            page.go(f"run/{second}-{number}?base=earlier")
        assert asked.value.url.endswith(f"base={pair['before']}")
        expect(page.locator(".comparison b").first).to_have_text(re.compile(f": {pair['verdict']}$"))


def test_the_html_report_draws_the_curve_of_a_run_that_ended_early(browser, fleet, tmp_path):
    batch = ended(
        fleet, car(fleet, "early", EARLY + 'checks.soon = { signal = "a.t", max = 50 }', stop=36_000)
    )
    fleet.convoy("report", batch, "-o", tmp_path / "report.html")
    with browser.new_context() as context:
        (page := context.new_page()).goto((tmp_path / "report.html").as_uri())
        points = page.locator("polygon").evaluate("(each) => [...each.points].map(({ x, y }) => [x, y])")
        expect(page.locator("svg text").last).to_have_text("97 s")
    xs, ys = zip(*points[: len(points) // 2], strict=True)
    assert len(set(xs)) >= 200 and xs[-1] - xs[0] > 650
    assert list(ys) == sorted(ys, reverse=True) and len(set(ys)) >= 200


def test_a_deletion_shows_on_the_pages_that_are_open(page, fleet):
    batch, client = ended(fleet, *(car(fleet, f"gone-{n}", TOP, p=4 * n) for n in range(4))), fleet.client
    page.go(f"run/{batch}-1?s=a.y&base={batch}-2")
    expect(page.locator(".comparison")).to_contain_text("Against gone-1")
    expect(page.locator(".legend")).to_contain_text("(baseline 4)")
    client.delete(f"{batch}-2")
    expect(page.locator(".comparison")).to_contain_text(f"No baseline: {batch}-2 was deleted")
    expect(page.locator(".legend")).not_to_contain_text("baseline")
    client.delete(f"{batch}-1")
    expect(page.locator("#view")).to_contain_text(f"{batch}-1 was deleted")
    expect(page.locator(".lane")).to_have_count(0)
    page.go(f"batch/{batch}")
    expect(page.locator(".figure", has_text="Passed")).to_contain_text("2 broke a limit")
    client.delete(f"{batch}-3")
    expect(page.locator(".figure", has_text="Passed")).to_have_text("Passed0 of 1 run1 broke a limit")
    client.delete(batch)
    expect(page.locator("#view")).to_contain_text(f"{batch} was deleted")


def test_a_reload_does_not_put_an_older_batch_in_a_deleted_ones_place(page, fleet):
    ended(fleet, car(fleet, "older"))
    batch = ended(fleet, car(fleet, "newer"))
    page.goto("about:blank")
    page.goto(page.origin)
    expect(page.locator("h1")).to_have_text(f"Batch {batch}")
    fleet.client.delete(batch)
    page.reload()
    expect(page.locator("#view")).to_contain_text(f"{batch} was deleted")
    newest = ended(fleet, car(fleet, "newest"))
    page.reload()
    expect(page.locator("h1")).to_have_text(f"Batch {newest}")


def test_the_comparison_is_completed_when_the_baseline_finishes(page, fleet):
    done = ended(fleet, car(fleet, "quick", stop=4, p=1))
    fleet.fleet("cut", "s")
    try:
        slow = fleet.client.submit(car(fleet, "slow", stop=4, p=1)).batch
        page.go(f"run/{done}-1?s=a.t&base={slow}-1")
        expect(page.locator(".comparison")).to_contain_text(": incomplete")
    finally:
        fleet.fleet("heal", "s")
    fleet.client.wait(slow)
    expect(page.locator(".comparison")).to_contain_text(": identical")
    expect(page.locator(".legend")).to_contain_text("(baseline 4)")


def test_a_baseline_is_shown_in_its_own_unit_and_items(page, fleet):
    old, new = (ended(fleet, fleet.scenario("geared", {"a": model})) for model in ("big", "small"))
    page.go(f"run/{new}-1?s=a.P&s=a.gear&base={old}-1")
    expect(page.locator(".legend")).to_contain_text(
        ["(baseline 5 kW, not drawn)", "(baseline drive, not drawn)"]
    )


def test_labels_that_are_numbers_get_a_numeric_axis(page, fleet):
    fleet.write("loads.csv", "name,load,road,a.p\nw,1000,wet,1\nx,5,dry,2\ny,100,icy,3\nz,,dry,4\n")
    batch = ended(fleet, car(fleet, "loads", PEAK + 'sweep = { cases = "loads.csv", labels = ["load"] }'))

    def places(label, order):
        page.go(f"batch/{batch}?x={label}&sort={order}")
        expect(circles := page.get_by_label(f"peak against {label}").locator("circle")).to_have_count(4)
        pairs = circles.evaluate_all(
            "(all) => all.map((c) => [c.parentNode.textContent, c.cx.baseVal.value])"
        )
        page.go("suppliers")
        expect(circles).to_have_count(0)
        return {title[len("loads-")]: x for title, x in pairs}

    at = places("load", "Run")
    assert (at["y"] - at["x"]) / (at["w"] - at["x"]) == pytest.approx(95 / 995, abs=1e-3)
    assert at["z"] < at["x"] and places("load", "-Run") == at
    at = places("road", "Run")
    assert at["x"] == at["z"] < at["y"] < at["w"] and places("road", "-Run") == at


def test_more_leads_to_the_runs_that_were_counted(page, fleet):
    checks = TOP + 'checks.stop = { signal = "a.y", min = 0 }\n'
    cars = [car(fleet, f"c{n}", checks, p=p) for n, p in enumerate([7, 8, -1, -2, 1])]
    batch = ended(fleet, *cars, car(fleet, "c5", checks, p=9, fails_at=0.5))
    page.go(f"batch/{batch}")
    page.locator(".item", has_text="broke top").get_by_role("link", name="2 more").click()
    expect(page.locator("a.run-row .name")).to_have_text(["c5", "c0", "c1"])
    page.get_by_role("button", name="broke top").click()
    expect(page.locator("a.run-row")).to_have_count(6)


def test_every_figure_has_its_column_and_its_true_value(page, fleet):
    figures = 'figures.least = { signal = "a.spike", take = "min" }\n'
    figures += 'figures.big = { signal = "e.Int64_out", take = "max" }\n'
    figures += "".join(f'figures.f{n} = {{ signal = "a.y", take = "max" }}\n' for n in range(43))
    units = {"a": "meter", "e": ("echo", f"parameters.Int64_start = {BIG}")}
    batch = ended(fleet, fleet.scenario("wide", units, top=figures))
    page.go(f"batch/{batch}")
    expect(row(page, "wide").locator(".number")).to_have_text(["-Infinity", str(BIG), *["0"] * 43])
    page.go(f"run/{batch}-1?tab=checks")
    expect(page.locator("tr", has_text="least")).to_have_text("least-Infinity")
    expect(page.locator("tr", has_text="big")).to_have_text(f"big{BIG}")
    page.go(f"run/{batch}-1?s=a.spike&s=e.Int64_out")
    expect(page.locator(".legend b")).to_have_text(["-Infinity", "0"])
    page.go(f"run/{batch}-1?s=e.Int64_out&from=0&to=0.4")
    expect_plotted(page, "e.Int64_out")
    page.locator(".lane canvas").hover(position={"x": 76, "y": 20})
    expect(page.locator(".legend b")).to_have_text(str(BIG))


def test_the_whole_of_a_run_that_ended_early_is_what_it_took(page, fleet):
    run = fleet.client.run(ended(fleet, car(fleet, "early", EARLY, stop=36_000)))
    page.go(f"run/{run.id}?tab=coupling")
    expect(page.locator("dt:text('Whole run') + dd")).to_have_text(duration(run.ended_at - run.started_at))


def matrix(fleet, name, values, more=""):
    return ended(
        fleet, fleet.scenario(name, {"e": ("echo", f"parameters.Matrix_start = {values}")}, top=more)
    )


def test_the_first_difference_in_an_array_is_its_element(page, fleet):
    before, after = (matrix(fleet, "grid", [[1, 2, 3], [4, value, 6]]) for value in (5, 7))
    page.go(f"run/{after}-1?s=&base={before}-1")
    first = page.locator(".comparison span", has_text="First difference")
    expect(first).to_have_text(re.compile(r"e\.Matrix_out\[2,2\] at .* s, 5 → 7$"))
    first.get_by_role("button").click()
    expect_plotted(page, "e.Matrix_out[2,2]")


def test_outside_from_plots_what_was_outside(page, fleet):
    def follow(batch, *names):
        page.go(f"run/{batch}-1?tab=checks")
        page.locator("tr", has_text="broken").get_by_role("link").click()
        expect_plotted(page, *names)
        expect(page.locator(".legend b").last).to_have_text(re.compile(r"\d"))

    check = 'checks.all = { signal = "e.Matrix_out", max = 5 }'
    follow(matrix(fleet, "grid", [[1, 2, 3], [9, 1, 1]], check), "e.Matrix_out[2,1]")
    check = 'checks.top = { signal = "front - left.y", max = 5 }'
    units = {"front - left": ("meter", "parameters.p = 7")}
    follow(ended(fleet, fleet.scenario("dash", units, top=check)), "front - left.y")
    fleet.write("wanted.csv", "time,speed\n0,0\n1,1\n")
    check = (
        'tables.cycle.file = "wanted.csv"\nchecks.gap = { signal = "a.y", minus = "cycle.speed", max = 5 }'
    )
    follow(ended(fleet, car(fleet, "gap", check, p=7)), "a.y", "cycle.speed")
    page.get_by_role("button", name="CSV").click()
    expect(page.get_by_text("No download: the results do not keep cycle.speed")).to_be_visible()


def test_a_view_with_no_signal_is_not_downloaded_as_the_whole_run(page, fleet):
    page.go(f"run/{ended(fleet, car(fleet, 'plain'))}-1?s=")
    page.get_by_role("button", name="CSV").click()
    expect(page.get_by_text("No download: no signal is chosen")).to_be_visible()
    page.get_by_label("What to download").select_option("all")
    with page.expect_download() as download:
        page.get_by_role("button", name="CSV").click()
    assert download.value.path().read_text().startswith("time,a.y,a.t,a.spike\n")
