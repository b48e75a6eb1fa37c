"""The dashboard in Chromium, through `convoy dashboard`, on a real fleet."""

import re

import pytest
from playwright.sync_api import expect
from support.fleets import convoy
from support.web import opened

pytestmark = pytest.mark.xdist_group("web-browser")
expect.set_options(timeout=90_000)

# The highest place in a lane where its trace is drawn, as a share of the height.
TOP_OF_TRACE = """(canvas) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    for (let at = 0; at < data.length; at += 4)
        if (data[at + 3] > 200 && data[at + 2] - data[at] > 100) return at / data.length;
    return 1;
}"""


@pytest.fixture
def page(browser, morning):
    with opened(browser, morning.night.fleet.profile) as page:
        page.goto(f"{page.origin}#/batch/{morning.batch}")
        expect(page.locator("a.run-row")).to_have_count(3)
        yield page


def test_signing_in_and_out(page):
    assert page.evaluate("document.cookie") == ""
    page.get_by_text("Sign out").click()
    expect(page.get_by_text("To sign in")).to_be_visible()
    page.goto(page.link)
    expect(page.get_by_role("alert")).to_have_text("This link has been used.")
    assert "login=" not in page.url


def test_going_straight_to_a_broker(browser, morning):
    link = morning.night.convoy("dashboard", "--direct", "--no-open").stdout.strip()
    with browser.new_context(ignore_https_errors=True) as context:  # test_site.py checks the certificate
        page = context.new_page()
        page.goto(link)
        expect(page.locator("#who")).to_contain_text("engineer · korvath")


def test_a_company_with_no_runs_is_told_what_to_do(browser, morning, rival):
    with opened(browser, rival) as page:
        expect(page.locator("#view")).to_contain_text("No runs yet")
        page.goto(f"{page.origin}#/run/{morning.steady.id}")
        expect(page.locator("#view")).to_contain_text("No such run")


def test_a_viewer_sees_its_companys_runs_until_it_is_revoked(browser, morning, tmp_path):
    operator, profile = morning.night.fleet.operator_profile, tmp_path / "viewer.toml"
    invitation = convoy("invite", "viewer", "korvath", profile=operator).stdout.strip()
    convoy("join", invitation, "--name", "onlooker", "--output", profile)
    with opened(browser, profile) as page:
        expect(page.locator("#who")).to_contain_text("onlooker · korvath")
        page.goto(f"{page.origin}#/batch/{morning.batch}")
        expect(page.locator("a.run-row")).to_have_count(3)
        page.goto(f"{page.origin}#/run/{morning.steady.id}?s=echo.Float64_out")
        expect(page.locator(".toolbar > .cut")).to_contain_text("20,001 rows")
        convoy("revoke", "korvath", "onlooker", profile=operator)
        page.wait_for_function("async () => (await fetch('/api/session')).status === 401")
        page.reload()
        expect(page.get_by_text("To sign in")).to_be_visible()


def test_the_batch_by_keyboard_with_names_as_text(page, morning):
    rows = page.locator("a.run-row")
    expect(rows.first).to_contain_text("broken")
    expect(page.locator("section", has_text="Needs attention")).to_contain_text(morning.broken.error)
    page.get_by_role("button", name="2 finished").click()
    expect(rows).to_have_count(2)
    page.keyboard.type("/onerror")
    expect(rows).to_have_count(1)
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_have_text(morning.odd.name)
    expect(page.locator("#view img")).to_have_count(0)
    page.keyboard.press("Escape")
    expect(page.get_by_label("Filter runs")).to_have_value("onerror")
    page.goto(f"{page.origin}#/batch/{morning.batch}")
    expect(rows).to_have_count(3)
    page.keyboard.type("kkk")
    page.keyboard.press("Enter")
    expect(page.locator(".notice.failed")).to_have_text(morning.broken.error)
    page.keyboard.press("]")
    expect(page.locator("h1")).to_have_text("steady")
    page.keyboard.press("s")
    expect(page.locator(".host")).to_have_count(4)


def test_ten_thousand_runs_make_a_short_page(page, morning):
    night = page.evaluate(f"fetch('/api/night?id={morning.batch}').then((answer) => answer.json())")
    runs = night["runs"]
    night["runs"] = [runs[2 * (n % 97 == 5)] | {"id": f"b-{n}", "name": f"night-{n}"} for n in range(10_000)]
    page.route("**/api/night?*", lambda route: route.fulfill(json=night))
    page.reload()
    rows = page.locator("a.run-row")
    expect(rows.first).to_contain_text("night-5")
    page.get_by_role("button", name="Run", exact=True).click()
    rows.nth(1).hover()
    page.mouse.wheel(0, 1e6)
    expect(rows.last).to_contain_text("night-9999")
    assert rows.count() < 60
    page.locator(".map canvas").click(position={"x": 1, "y": 1})
    expect(page).to_have_url(re.compile("#/run/b-0$"))


def test_a_spike_of_one_row_is_drawn_and_can_be_zoomed_to(page, morning):
    page.goto(f"{page.origin}#/run/{morning.steady.id}?s=echo.Float64_out")
    caption, canvas = page.locator(".toolbar > .cut"), page.locator(".lane canvas")
    expect(caption).to_contain_text("20,001 rows · least and greatest of every")
    assert canvas.evaluate(TOP_OF_TRACE) < 0.1
    box = canvas.bounding_box()

    def point_at(time_s, first_s=0, last_s=200):
        page.mouse.move(box["x"] + 76 + (box["width"] - 96) * (time_s - first_s) / (last_s - first_s), 500)

    point_at(121)
    page.mouse.down()
    point_at(125)
    page.mouse.up()
    page.mouse.move(0, 0)
    expect(caption).to_contain_text("every row is drawn")
    page.reload()
    expect(caption).to_contain_text("every row is drawn")
    table = morning.night.client.result(morning.steady).table()
    spike_s = table["time"][table["echo.Float64_out"].to_pylist().index(50)].as_py()
    point_at(spike_s, *map(float, re.search(r"from=([\d.]+)&to=([\d.]+)", page.url).groups()))
    expect(page.locator(".legend b")).to_have_text("50")
    with page.expect_download() as download:
        page.get_by_role("button", name="CSV").click()
    lines = download.value.path().read_text().splitlines()
    assert lines[0] == "time,echo.Float64_out" and 350 < len(lines) < 450
    page.keyboard.press("0")
    expect(caption).to_contain_text("20,001 rows")


def test_signals_and_a_baseline_follow_from_run_to_run(page, morning):
    page.goto(f"{page.origin}#/run/{morning.steady.id}?s=")
    expect(page.get_by_text("No signal is chosen")).to_be_visible()
    expect(page.get_by_label("echo.String_out")).to_be_disabled()
    page.get_by_label("east.x").check()
    page.keyboard.type("tb]")
    expect(page.locator("h1")).to_have_text(morning.odd.name)
    expect(page.locator(".legend")).to_contain_text(re.compile(r"east\.x.*\(baseline "))
    expect(page.get_by_role("button", name="Baseline: steady")).to_be_visible()
    expect(page.locator("html")).to_have_attribute("data-theme", "dark")


def test_the_coupling_graph(page, morning):
    page.goto(f"{page.origin}#/run/{morning.steady.id}?tab=coupling")
    expect(page.locator(".node")).to_have_count(4)
    expect(page.locator(".band")).to_contain_text("Loop 1")
    expect(page.locator(".edge.delayed > text")).to_have_text(["500"])
    page.locator(".node", has_text="westwork").click()
    expect(page.get_by_text("east.x → west.u delay 500").last).to_be_visible()
    page.keyboard.press("3")
    expect(page.locator("tr", has_text="eastwork/linear2")).to_contain_text("gain = 0.1")


def test_no_two_boxes_of_any_graph_overlap(page):
    faults = page.evaluate("""async () => {
        const { layOut } = await import("/static/layout.js");
        let seed = 1;
        const below = (limit) => (seed = (seed * 48271) % 2147483647) % limit;
        const faults = [];
        for (let round = 0; round < 200; round++) {
            const node = () => ({ width: 100 + below(80), height: 39 + 15 * below(4) });
            const stage = () => Array.from({ length: below(2) ? 1 : 2 + below(12) }, node);
            const stages = Array.from({ length: 1 + below(6) }, stage), nodes = stages.flat();
            const ring = (own) => own.map((from, at) => ({ from, to: own[(at + 1) % own.length] }));
            const pair = () => [below(nodes.length), below(nodes.length)].sort((a, b) => a - b);
            const others = nodes.map(pair).map(([a, b]) => ({ from: nodes[a], to: nodes[b] }));
            const edges = [...stages.flatMap(ring), ...others].filter(({ from, to }) => from !== to);
            layOut(stages, edges);
            const apart = (a, b) => Math.abs(a.x - b.x) >= (a.width + b.width) / 2
                || a.y + a.height <= b.y || b.y + b.height <= a.y;
            if (!nodes.every((a) => nodes.every((b) => a === b || apart(a, b)))) faults.push(round);
            if (!edges.every((edge) => edge.points.flat().every(Number.isFinite))) faults.push(round);
        }
        return faults;
    }""")
    assert faults == []


def test_progress_counts_steps_that_are_computed_but_not_yet_saved(page, morning):  # bug 4261
    night = page.evaluate(f"fetch('/api/night?id={morning.batch}').then((answer) => answer.json())")
    for run in night["runs"]:
        run.update(state="running", saved_step=-1, computed_step=50, steps=100)
    page.route("**/api/night?*", lambda route: route.fulfill(json=night))
    page.reload()
    expect(page.locator("a.run-row .percent")).to_have_text(["50%"] * 3)


def test_a_live_run_through_a_stall_a_recovery_and_lost_brokers(page, morning):
    night, view = morning.night, page.locator("#view")
    page.goto(f"{page.origin}#/")
    batch = night.client.submit(morning.endless, scouts=False).batch
    expect(page.locator("h1")).to_have_text(f"Batch {batch}")
    expect(view).to_contain_text("in about")
    host = night.until(batch, lambda run: run.saved_step > 50).units["west"].host
    night.fleet.kill(host)
    expect(view).to_contain_text("1 unit recovered in 1 run")
    night.fleet.start(host)
    night.fleet.cut("westwork")
    expect(view).to_contain_text("1 run waiting for westwork")
    night.fleet.heal("westwork")
    expect(view).to_contain_text("Nothing is stalled")

    page.locator("a.run-row").click()
    caption = page.locator(".toolbar > .cut")
    expect(caption).to_contain_text("rows")
    night.fleet.kill("broker-3")
    expect(page.locator("#who")).not_to_contain_text("broker-3")
    expect(caption).not_to_have_text(caption.inner_text())
    night.fleet.kill("broker-1", "broker-2")
    expect(page.locator("#trouble")).to_contain_text("no broker answers")
    night.fleet.start("broker-1")
    expect(view).to_contain_text("not known without a majority")
    night.fleet.start("broker-2", "broker-3")
    night.fleet.wait_ready()
    night.client.cancel(batch)
    expect(page.locator(".pill")).to_have_text("cancelled")
    expect(page.locator("#trouble")).to_be_hidden()
