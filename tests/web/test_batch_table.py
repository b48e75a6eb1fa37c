"""The table of a batch follows its runs."""

import pytest
from playwright.sync_api import expect
from support.lab import Lab, var
from support.web import chromium, opened

from convoy import Client

TOP = 'checks.top = { signal = "a.y", max = 6 }'


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("table"))
    variables = [var("p", 1, "parameter", 0), var("slow", 2, "parameter", 0), var("y", 3, "output")]
    lab.fmu("meter", variables, step="if (R[2]) usleep(100000);", get="R[3] = R[1];")
    try:
        lab.up(brokers=3)
        profile = lab.dir / "profile.toml"
        with Client(profile) as lab.client, chromium() as browser, opened(browser, profile) as lab.page:
            yield lab
    finally:
        lab.down()


def car(lab, name, p, slow=0, top=TOP):
    parameters = f"parameters = {{ p = {p}, slow = {slow} }}"
    return lab.scenario(name, {"a": ("meter", parameters)}, top=top, stop=9000 if slow else 1)


@pytest.mark.xdist_group("web-batch-table")
def test_a_run_that_is_cancelled_and_deleted_leaves_the_dashboards_counts(lab):  # bug 299
    client, page = lab.client, lab.page
    batch = client.submit([car(lab, "good", 5), car(lab, "wrong", 9, slow=1)]).batch
    page.goto(f"{page.origin}#/batch/{batch}")
    passed = page.locator(".figure", has_text="Passed")
    expect(passed).to_have_text("Passed1 of 2 runs1 broke a limit", timeout=60_000)
    page.route("**/api/verdicts?*", lambda route: route.abort())  # so the page sees the statuses first
    client.cancel(f"{batch}-2")
    client.wait(f"{batch}-2")
    client.delete(f"{batch}-2")
    expect(page.locator("a.run-row")).to_have_count(1, timeout=60_000)
    page.unroute("**/api/verdicts?*")
    expect(passed).to_have_text("Passed1 of 1 runnone broke a limit", timeout=15_000)


@pytest.mark.xdist_group("web-batch-table")
def test_the_dashboard_shows_the_parameters_of_a_run_without_checks(lab):  # bug 299
    runs = lab.client.submit([car(lab, "checked", 5.5), car(lab, "unchecked", 4.5, top="")])
    lab.page.goto(f"{lab.page.origin}#/batch/{lab.client.wait(runs)[0].batch}")
    expect(lab.page.locator("a.run-row", has_text="5.5")).to_have_count(1, timeout=60_000)
    expect(lab.page.locator("a.run-row", has_text="unchecked")).to_contain_text("4.5", timeout=5000)


@pytest.mark.xdist_group("web-batch-table")
def test_a_run_that_passed_does_not_hide_one_that_broke_a_limit(lab):  # bug 377
    top = 'figures.same = {{ signal = "a.y", take = "max" }}\nchecks.top = {{ signal = "a.y", max = {} }}'
    cars = [car(lab, name, 5, top=top.format(limit)) for name, limit in (("a", 6), ("b", 4), ("c", 6))]
    runs = lab.client.submit([*cars, car(lab, "d", 1, top=top.format(6))])
    lab.page.goto(f"{lab.page.origin}#/batch/{lab.client.wait(runs)[0].batch}")
    expect(lab.page.locator("svg.scatter a")).to_have_count(4, timeout=60_000)
    expect(lab.page.locator("svg.scatter a").last).to_have_class("failed")
