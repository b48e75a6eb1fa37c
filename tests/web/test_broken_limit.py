"""In Chromium, a run that broke a limit opens on the signal that broke it."""

import pytest
from playwright.sync_api import expect
from support.web import opened

pytestmark = pytest.mark.xdist_group("web-broken-limit")

SCENARIO = """step = 0.1
stop = 1
units.u = { model = "eastwork/echo", parameters = { Int16_in = 9 } }
checks.fine = { signal = "u.Float32_out", max = 1e9 }
checks.small = { signal = "u.Int16_out", max = 5 }
"""


def test_it_opens_on_the_broken_check_unless_the_address_names_signals(browser, morning, tmp_path):
    (tmp_path / "over.toml").write_text(SCENARIO)
    client = morning.night.client
    [run] = client.wait(client.submit(tmp_path / "over.toml"))
    with opened(browser, morning.night.fleet.profile) as page:
        for query, plotted in ("", "u.Int16_out"), ("?s=u.Int8_out", "u.Int8_out"):
            page.goto(f"{page.origin}#/run/{run.id}{query}")
            page.reload()
            expect(page.locator(".title .pill")).to_have_count(2, timeout=90_000)  # the verdict has come
            expect(page.locator(".picker input:checked")).to_have_value(plotted)
            expect(page.locator(".lanes")).to_contain_text(plotted)
