"""Batches' names and runs' origins on a real fleet: from the command line, Python and the dashboard."""

import json

import pytest
from playwright.sync_api import expect
from support.web import opened

from convoy.errors import Refused

pytestmark = pytest.mark.xdist_group("web-names")


@pytest.fixture
def files(tmp_path):
    def write(*names):
        for name in names:
            (tmp_path / f"{name}.toml").write_text('step = 0.1\nstop = 1\nunits.u.model = "eastwork/echo"\n')
        return [tmp_path / f"{name}.toml" for name in names]

    return write


def test_a_name_stands_for_the_newest_batch_so_named(morning, files, browser):
    night, client, pair = morning.night, morning.night.client, files("a", "b")
    first = client.submit(pair, name="nightly").batch
    client.submit(pair)
    second = night.convoy("submit", *pair, "--name", "nightly", "--id", "--wait").stdout.strip()
    client.submit(files("from-ci"))
    assert {run.batch for run in client.status("nightly")} == {second}
    assert len(json.loads(night.convoy("report", "nightly", "--json").stdout)["runs"]) == 2
    assert client.batch_before("nightly") == first
    assert night.convoy("batches").stdout.count("nightly") == 2
    with pytest.raises(Refused, match=f"only an id.*{second}"):
        client.delete("nightly")
    with opened(browser, night.fleet.profile) as page:
        expect(page.locator("option", has_text="nightly · ")).to_have_count(2, timeout=90_000)


def test_a_name_is_never_taken_for_a_run_or_an_id(morning, files):
    client = morning.night.client
    for name in ("", "last", "previous", morning.batch, morning.steady.id, "a/b", "-x", "x" * 65, "<b>"):
        with pytest.raises(Refused, match="cannot name a batch"):
            client.submit(files("a"), name=name)
    alone = client.submit(files("car"), name="car")
    assert client.run("car").id == alone.runs[0].id
    other = client.submit(files("car")).runs[0].id
    with pytest.raises(Refused, match=f"both a batch and a run.*{alone.batch}.*{other}"):
        client.status("car")


def test_a_key_is_bound_to_its_name(morning, files):
    client = morning.night.client
    batch = client.submit(files("a"), name="one", key="k").batch
    assert client.submit(files("a"), name="one", key="k").batch == batch
    with pytest.raises(Refused, match='used with the name "one"'):
        client.submit(files("a"), name="two", key="k")


def test_a_branch_links_to_its_parent(morning, browser):
    file, parent = morning.night.folder / "longer.toml", morning.steady.id
    file.write_text(f'base = "steady.toml"\nstop = 210\nstart_from = {{ run = "{parent}", at = 200 }}\n')
    (run,) = morning.night.client.wait(morning.night.client.submit(file))
    with opened(browser, morning.night.fleet.profile) as page:
        page.goto(f"{page.origin}#/run/{run.id}")
        notice = page.locator("p.notice", has_text=f"Starts from {parent} at 200 s.")
        expect(notice.locator("a")).to_have_attribute("href", f"#/run/{parent}", timeout=90_000)
