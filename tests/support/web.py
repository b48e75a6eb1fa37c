"""The dashboard in a real browser, and over plain HTTPS."""

import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
from contextlib import contextmanager
from urllib.parse import urlencode

from convoy.client.link import profile as profiles
from convoy.web.passes import make_link
from convoy.wire.trust.identity import CA_FILE, Credentials

_QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"]


@contextmanager
def chromium(home=None):
    """`home` holds the authorities that it trusts, in place of the user's."""
    import pytest  # here, as benchmarks use `Visitor` where only the package is installed

    if not (path := shutil.which("chromium")):
        pytest.skip("these tests need `chromium` on PATH, as from `apt-get install chromium`")
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        env = home and os.environ | {"HOME": str(home)}
        browser = playwright.chromium.launch(
            executable_path=path, args=[*_QUIET, "--no-proxy-server"], env=env
        )
        yield browser
        browser.close()


@contextmanager
def dashboard(profile, *options):
    """Runs `convoy dashboard`, and gives the link that it prints."""
    command = [sys.executable, "-m", "convoy", "dashboard", "--no-open", "--port", "0", "--profile", profile]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


@contextmanager
def opened(browser, profile):
    """A signed-in page. It must meet no script error, no breach of its policy, and no other origin."""
    from playwright.sync_api import expect

    with dashboard(profile, "--broker", "broker-3") as link, browser.new_context() as context:
        page, faults = context.new_page(), []
        page.link, page.origin = link, link.partition("#")[0]
        page.set_default_timeout(90_000)
        page.on("pageerror", lambda error: faults.append(error.stack))
        page.on("dialog", lambda dialog: faults.append(dialog.message))
        page.on("console", lambda line: "Failed to load" in line.text or faults.append(line.text))
        page.on("request", lambda request: page.origin in request.url or faults.append(request.url))
        page.goto(link)
        expect(page.locator("#who")).to_contain_text("broker-3")
        yield page
        assert [fault for fault in faults if "willReadFrequently" not in fault] == []


class Visitor:
    """Speaks to a broker's own port, and checks its certificate and name as a browser would."""

    def __init__(self, profile, broker="broker-1"):
        self.profile = profiles.load(profile)
        self.credentials = Credentials.load(self.profile.credentials)
        self.broker = broker
        self.cookie = ""
        self._tls = ssl.create_default_context(cafile=self.profile.credentials / CA_FILE)

    def request(self, path, method="GET", body=None, headers=None, **query):
        """The response, with its `body` read."""
        connection = http.client.HTTPSConnection(self.profile.brokers[self.broker], context=self._tls)
        target = f"{path}?{urlencode(query)}" if query else path
        connection.request(method, target, body, {"Cookie": self.cookie, **(headers or {})})
        response = connection.getresponse()
        response.body = response.read()
        connection.close()
        return response

    def spend(self, link):
        return self.request("/login", "POST", json.dumps(link), {"Content-Type": "application/json"})

    def sign_in(self):
        start = self.request("/login").body.decode()
        response = self.spend(make_link(self.credentials, self.broker, start))
        assert response.status == 200, response.body
        self.cookie = response.headers["Set-Cookie"].partition(";")[0]
        return self

    def get(self, path, expect=200, **query):
        response = self.request(f"/api/{path}", **query)
        assert response.status == expect, response.body
        return json.loads(response.body)
