"""In Chromium: what the pages say of batches that are paused, cancelled or deleted, and on a small screen."""

import pytest
from playwright.sync_api import expect
from support.waiting import until
from support.web import opened

pytestmark = pytest.mark.xdist_group("web-paused")
expect.set_options(timeout=90_000)

LIMITS = """step = 0.1
stop = 1
units.u = { model = "eastwork/echo" }
constants.air = "316.15 K"
checks.cool = { signal = "constants.air", max = "42 degC" }
figures.area = { expression = "u.Float64_out + 2", take = "integral", max = 1 }
"""


@pytest.fixture
def page(browser, morning):
    with opened(browser, morning.night.fleet.profile) as page:
        yield page


def figure(page, label):
    return page.locator(".figure").filter(has=page.get_by_text(label, exact=True))


def test_a_batch_that_is_paused_resumed_cancelled_and_deleted(page, morning):  # bugs 4606 to 4609
    client = morning.night.client
    batch = client.submit(morning.endless).batch
    run = morning.night.until(batch, lambda run: (run.saved_step or 0) > 0)
    client.pause(batch)
    page.goto(f"{page.origin}#/run/{run.id}")
    expect(page.locator(".title .pill").first).to_have_text("paused")
    expect(figure(page, "Forecast finish")).to_contain_text("Paused")
    page.goto(f"{page.origin}#/")
    expect(page.locator("a.run-row .state")).to_have_text("paused")
    expect(figure(page, "Forecast finish")).to_contain_text("Paused")

    client.resume(batch)
    until(lambda: client.run(run.id).moves)
    assert not client.run(run.id).recoveries
    client.cancel(batch)
    (run,) = client.wait(batch)
    expect(page.locator("a.run-row .state")).to_have_text("cancelled")
    expect(figure(page, "Done").locator("b")).to_have_text(f"{100 * run.saved_step // run.steps}%")
    assert run.saved_step < run.steps

    client.delete(batch)
    for _ in range(2):
        expect(page.locator("h1")).not_to_contain_text(batch)
        expect(page.locator("a.run-row").first).to_be_visible()
        page.reload()


def test_plots_are_tall_enough_on_a_laptop(page, morning):  # bug 4610
    page.set_viewport_size({"width": 1366, "height": 650})
    page.goto(f"{page.origin}#/run/{morning.steady.id}")
    expect(page.locator(".lane canvas").first).to_be_visible()
    assert min(each.bounding_box()["height"] for each in page.locator(".lane canvas").all()) >= 150


def test_limits_are_shown_as_they_were_written(page, morning, tmp_path):  # bug 4611
    (tmp_path / "limits.toml").write_text(LIMITS)
    client = morning.night.client
    [run] = client.wait(client.submit(tmp_path / "limits.toml"))
    page.goto(f"{page.origin}#/run/{run.id}?tab=checks")
    cool, area = (page.locator("tr").filter(has_text=name).first.locator("td") for name in ("cool", "area"))
    expect(cool).to_have_text(["cool", "broken", "constants.air", "", "42", "43", "degC", "0 s"])
    expect(area).to_have_text(
        ["area", "broken", "the integral of u.Float64_out + 2", "", "1", "2", "", "1 s"]
    )
