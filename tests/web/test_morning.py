"""Verdicts, comparison and the dashboard's manners when brokers fall silent, in Chromium on a real fleet."""

import re
from dataclasses import replace
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect
from support.client import status_of
from support.fleets import running
from support.web import dashboard, opened

from convoy.client.reports.report import assemble
from convoy.examples.write import make
from convoy.wire.messages.verdicts import CheckResult, Judgement, Plot

pytestmark = pytest.mark.xdist_group("web-morning")
expect.set_options(timeout=60_000)

BROKERS = ("broker-1", "broker-2", "broker-3")
LONG_NAME = "a-vehicle-with-a-very-long-name-" * 5 + "end"
CAR = """step = 0.01
stop = {stop}
connections = [{{ from = "west.x", to = "east.u" }}]
units.west = {{ model = "westwork/linear3", parameters = {{ x0 = 1.0, decay = 0.01 }} }}
units.east = {{ model = "eastwork/linear2", parameters = {{ x0 = 0.0, decay = {decay} }} }}
checks.low = {{ signal = "east.x", max = 2.5 }}
figures.peak = {{ signal = "east.x", take = "max" }}
"""


@pytest.fixture(scope="module")
def nights(tmp_path_factory):
    """Two nights of one sweep, with a parameter changed between them. The highest gain breaks the limit."""
    folder, example = tmp_path_factory.mktemp("nights"), make("exact")
    example.suppliers = {name: replace(s, round_trip_ms=2) for name, s in example.suppliers.items()}
    with running(folder, example) as night:

        def submit(name, stop=10, decay=1.0, more=""):
            (folder / f"{name}.toml").write_text(CAR.format(stop=stop, decay=decay) + more)
            return night.client.submit(folder / f"{name}.toml").batch

        grid = "sweep.grid.east.gain = [2.0, 1.0, 3.0]"
        before, after = (submit("sweep", decay=decay, more=grid) for decay in (1.0, 1.01))
        night.client.wait(before, after)
        yield SimpleNamespace(night=night, before=before, after=after, submit=submit)


@pytest.fixture
def page(browser, nights):
    with opened(browser, nights.night.fleet.profile) as page:
        page.set_viewport_size({"width": 1280, "height": 800})
        page.go = lambda place: page.goto(f"{page.origin}#/{place}")
        yield page


def test_a_batch_shows_verdicts_sorts_by_a_figure_and_plots_it(page, nights):
    page.go(f"batch/{nights.after}")
    names = page.locator("a.run-row .name")
    expect(page.locator("a.run-row").first).to_contain_text(re.compile("gain=3.0.*broke a limit"))
    expect(page.locator("section", has_text="Needs attention")).to_contain_text("sweep_gain=3.0 broke low")
    expect(page.locator(".figure", has_text="Passed")).to_contain_text("2 of 3 runs")
    page.get_by_role("button", name="peak").click()
    expect(names).to_have_text([f"sweep_gain={gain}.0" for gain in (1, 2, 3)])
    points = page.get_by_label("peak against east.gain").locator("circle")
    places = points.evaluate_all("(all) => all.map((each) => [each.cx.baseVal.value, each.cy.baseVal.value])")
    assert len(places) == 3 and sorted(places) == sorted(places, key=lambda place: -place[1])
    page.get_by_role("button", name="1 broke a limit").click()
    expect(names).to_have_text(["sweep_gain=3.0"])
    points.click()
    expect(page.locator(".notice.failed")).to_contain_text("low: east.x is outside from")
    page.keyboard.press("4")
    (check,) = nights.night.client.report(f"{nights.after}-3").runs[0].checks
    expect(page.locator("tr", has_text="broken")).to_contain_text(f"{check.worst:.6g}")
    page.locator("tr", has_text="broken").get_by_role("link").click()
    expect(page.locator(".legend")).to_contain_text("east.x")


def test_a_run_is_compared_with_last_nights(page, nights):
    page.go(f"run/{nights.after}-1?s=west.x")
    page.get_by_role("button", name="Last night").click()
    shown = page.locator(".comparison")
    expect(shown).to_contain_text("parameter east.decay 1.0 1/s → 1.01 1/s")
    expect(shown).to_contain_text("First difference: east.x at 0.01 s")
    shown.get_by_role("button", name="east.x").first.click()
    expect(page.locator(".legend", has_text="east.x")).to_contain_text("(baseline ")
    expect(page.locator(".toolbar > .cut")).to_have_text("0.01 s · step 1")
    expect(shown).to_contain_text(re.compile("moved most, by .* at 6.51 s"))
    shown.get_by_role("button", name="east.x").last.click()
    expect(page.locator(".toolbar > .cut")).to_have_text("6.51 s · step 651")
    expect(page.locator(".legend > span").first).to_contain_text("east.x")
    page.go(f"run/{nights.after}-2")
    expect(shown).to_contain_text("Against sweep_gain=1.0")
    page.go(f"run/{nights.before}-2")
    expect(shown).to_contain_text("No baseline: no recent batch before")


def test_the_baseline_holds_on_the_way_to_another_batch(page, nights):
    page.go(f"run/{nights.before}-1")
    page.get_by_role("button", name="Set as baseline").click()
    page.keyboard.press("Escape")
    page.get_by_label("Batch").select_option(nights.after)
    expect(page.locator("h1")).to_have_text(f"Batch {nights.after}")
    expect(page.locator("a.run-row").first).to_contain_text("broke a limit")  # after which no row moves
    page.locator(f"a.run-row[href$='{nights.after}-2']").click()
    expect(page.get_by_role("button", name="Baseline: sweep_gain=2.0")).to_be_visible()
    expect(page.locator(".comparison")).to_contain_text("parameter east.gain 2.0 1/s → 1.0 1/s")


def test_deleting_the_baseline_leaves_the_plot_working(page, nights):
    nights.night.client.wait(batch := nights.submit("short-lived"))
    page.go(f"run/{nights.after}-1?s=east.x&base={batch}-1")
    expect(page.locator(".legend")).to_contain_text("(baseline ")
    expect(page.locator(".comparison")).to_contain_text("Against short-lived")
    nights.night.client.delete(batch)
    page.get_by_label("west.x", exact=True).check()
    expect(page.locator(".comparison")).to_contain_text("was deleted")
    expect(page.locator(".legend", has_text="west.x").locator("b")).to_have_text(re.compile(r"0\.9"))
    expect(page.get_by_role("button", name="Set as baseline")).to_be_visible()


def test_a_waiting_run_with_a_long_name_fits_and_its_cancellation_is_told(page, nights):
    night = nights.night
    batch = nights.submit(LONG_NAME, stop=2_250_000, decay=5.0)
    night.until(batch, lambda run: run.saved_step > 0)
    night.fleet.cut("westwork")
    page.go(f"batch/{batch}")
    remark = page.locator("a.run-row .remark")
    try:
        expect(remark).to_have_text("waiting for westwork")
        for element in (remark, page.locator(".scroll", has=page.locator(".run-row.head"))):
            assert element.evaluate("(each) => each.scrollWidth <= each.clientWidth")
        assert remark.bounding_box()["width"] > 400
    finally:
        night.client.cancel(batch)
        night.fleet.heal("westwork")
    expect(page).to_have_title(re.compile("^0% "))
    expect(page.locator(".figure", has_text="Done")).to_contain_text(re.compile(r"Done\s*0%"))
    expect(remark).to_contain_text(re.compile(r"by engineer, \d\d:\d\d"))
    remark.click()
    expect(page.locator(".notice.cancelled")).to_have_text(
        re.compile(r"Cancelled by engineer on .*\d\d:\d\d")
    )


def test_a_run_that_ended_early_says_why(page, nights):
    batch = nights.submit("short", more='stops.enough = { signal = "east.x", max = 0.5 }')
    (run,) = nights.night.client.wait(batch)
    page.go(f"batch/{batch}")
    expect(page.locator("a.run-row")).to_contain_text("passed")
    expect(page.locator("a.run-row .remark")).to_have_text(run.stopped_by)
    page.go(f"run/{run.id}")
    expect(page.locator(".notice.finished")).to_contain_text("enough")


def test_the_first_page_never_turns_to_an_older_batch(page, nights):
    nights.night.client.wait(batch := nights.submit("short-lived"))
    page.reload()
    expect(page.locator("a.run-row")).to_contain_text("short-lived")
    nights.night.client.delete(batch)
    expect(page.get_by_label("Batch")).not_to_contain_text(batch)
    expect(page.locator("#view")).to_contain_text("was deleted")
    expect(page.locator("h1")).to_have_text(f"Batch {batch}")
    expect(page.locator("h1")).to_have_text(f"Batch {nights.submit('newer')}")


def test_a_page_whose_answers_are_overdue_does_not_pass_for_live(page, nights):
    page.go(f"batch/{nights.after}")
    expect(page.locator("a.run-row")).to_have_count(3)
    held = []
    page.route("**/api/night?*", lambda route: held.append(route))
    expect(page.locator("#trouble")).to_contain_text(re.compile("overdue.*how things stood at"))
    held[0].continue_()
    page.unroute("**/api/night?*")
    expect(page.locator("#trouble")).to_be_hidden()


def inside(inner, outer):
    a, b = inner.bounding_box(), outer.bounding_box()
    return all(
        b[at] - 1 <= a[at] <= b[at] + b[size] - a[size] + 1 for at, size in (("x", "width"), ("y", "height"))
    )


def test_names_labels_and_the_header_stay_in_sight_on_a_phone(page, nights):
    sheet = page.evaluate(f"fetch('/api/verdicts?id={nights.after}').then((answer) => answer.json())")
    labels = [f"cycles/{name}_with_a_trailer.csv" for name in ("artemis", "nedc", "wltp")]
    sheet["parameters"], sheet["unchecked"] = ["cycle.file"], 1
    for run, label in zip(sheet["runs"].values(), labels, strict=True):
        run["values"][-1] = label
    page.route("**/api/verdicts?*", lambda route: route.fulfill(json=sheet))
    page.set_viewport_size({"width": 360, "height": 740})
    page.go(f"batch/{nights.after}")
    expect(page.locator(".figure", has_text="Passed")).to_contain_text(
        re.compile("1 of 3.*1 finished with no")
    )
    plot, row = page.locator(".scatter"), page.locator("a.run-row").first
    assert all(inside(plot.locator("text", has_text=label), plot) for label in labels)
    assert inside(page.locator("#sign-out"), page.locator("body"))
    scroller = row.locator("../..")
    assert scroller.evaluate("(each) => (each.scrollLeft = 1e4, each.scrollLeft)") > 200
    assert inside(row.locator(".name"), scroller)


def test_a_runs_title_and_downloads_are_whole_on_a_phone(page, nights):
    page.set_viewport_size({"width": 320, "height": 1400})  # so that nothing needs scrolling down to
    page.go(f"run/{nights.after}-3?tab=signals")
    expect(page.get_by_role("button", name="Parquet")).to_be_visible()
    expect(page.locator(".pill")).to_have_count(2)
    for part in page.locator("h1, h1 ~ *, .figure > b, .toolbar .chips button:visible").all():
        assert inside(part, page.locator("#view"))
        assert part.evaluate("(each) => each.scrollWidth <= each.clientWidth")


def test_a_reports_axis_keeps_its_minus_signs(browser, tmp_path):
    plot = Plot(1, 1, [-1.23456e-5, -9.87654e-5], [-1.23456e-5, -9.87654e-5])
    check = CheckResult("flow", False, -9.87654e-5, 1, 1, "u.x", "kg/(m2.s)", -5e-5, None, plot)
    assemble([status_of()], lambda _: Judgement(0.1, {}, [check])).write(tmp_path / "r.html")
    with browser.new_page() as page:
        page.set_content((tmp_path / "r.html").read_text())
        labels = page.locator("text", has_text="e-05").all()
        assert len(labels) == 3 and all(inside(label, page.locator("svg")) for label in labels)


def test_a_bookmark_outlives_signing_in(browser, nights):
    with dashboard(nights.night.fleet.profile) as link, browser.new_context() as context:
        first = context.new_page()
        first.goto(f"{link.partition('#')[0]}#/run/{nights.after}-2?tab=checks")
        expect(first.get_by_text("To sign in")).to_be_visible()
        first.wait_for_function("() => localStorage.bookmark")
        (second := context.new_page()).goto(link)
        expect(second.locator("h1")).to_have_text("sweep_gain=1.0")
        expect(second.locator("tr", has_text="peak")).to_be_visible()


def test_a_download_turns_to_another_broker_when_its_own_falls_silent(page, nights):
    fleet = nights.night.fleet
    page.go(f"run/{nights.after}-1")
    expect(page.locator(".toolbar > .cut")).to_contain_text("1,001 rows")
    held = []

    def hold(route):  # the request is with the broker, which will never answer it
        fleet.pause("broker-3")
        held.append(route)

    page.route("**/api/download?*", lambda route: route.continue_() if held else hold(route))
    try:
        with page.expect_download() as download:
            page.get_by_role("button", name="CSV").click()
    finally:
        fleet.resume("broker-3")
    assert len(download.value.path().read_text().splitlines()) == 1002


def test_signing_out_with_no_broker_says_so_and_is_completed_later(page, nights):
    fleet = nights.night.fleet
    fleet.kill(*BROKERS)
    try:
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_text("You are still signed in")).to_be_visible()
        page.goto("about:blank")
    finally:
        fleet.start(*BROKERS)
        fleet.wait_ready(*BROKERS)
    page.goto(page.origin)
    expect(page.get_by_text("To sign in")).to_be_visible()
    assert page.context.cookies() == []
