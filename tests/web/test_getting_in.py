"""`convoy dashboard` on a machine that others use too, and with a public certificate."""

import os
import shutil
import socket
import stat
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Error, expect
from support.checker import until
from support.lab import Lab, Y
from support.waiting import find
from support.web import chromium, dashboard

from convoy.client.link import profile as profiles
from convoy.wire.link.route import split_address
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import CA_FILE, CERTIFICATE_FILE, KEY_FILE, Identity

pytestmark = pytest.mark.xdist_group("web-getting-in")
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("getting-in"))
    try:
        lab.fmu("m", [Y])
        lab.up()
        yield lab
    finally:
        lab.down()


def ipv6_listener(port):
    return socket.create_server(("::1", port), family=socket.AF_INET6)


def test_no_other_program_can_hold_the_port_for_ipv6(fleet):
    try:
        other = ipv6_listener(0)
    except OSError:
        pytest.skip("this machine has no IPv6")
    with other:
        done = fleet.convoy("dashboard", "--no-open", "--port", other.getsockname()[1], timeout=60)
    assert (done.returncode, done.stdout) == (2, "") and "already in use" in done.stderr
    with dashboard(fleet.dir / "profile.toml") as link, pytest.raises(OSError, match="already in use"):
        ipv6_listener(urlsplit(link).port)


def test_the_browser_is_opened_through_a_private_file(fleet, tmp_path):
    (browser := tmp_path / "browser").write_text(f'#!/bin/sh\necho "$@" > {tmp_path}/arguments\n')
    browser.chmod(0o755)
    command = [
        sys.executable,
        "-m",
        "convoy",
        "dashboard",
        "--port",
        "0",
        "--profile",
        fleet.dir / "profile.toml",
    ]
    with subprocess.Popen(
        command, env=os.environ | {"BROWSER": str(browser), "TMPDIR": str(tmp_path)}
    ) as process:
        try:
            address = until(lambda: "".join(map(Path.read_text, tmp_path.glob("arguments")))).strip()
            assert "login" not in address
            assert stat.S_IMODE(os.stat(urlsplit(address).path).st_mode) == 0o600
            with chromium() as real:
                (page := real.new_page()).goto(address)
                expect(page.locator("#who")).to_contain_text("engineer")
        finally:
            process.terminate()


def test_a_browser_goes_straight_to_a_broker_with_a_public_certificate(lab, tmp_path):
    """The browser and the command trust an authority of this test's, as they would a public one."""
    if not shutil.which("certutil"):
        pytest.skip("it needs `certutil` on PATH, as from `apt-get install libnss3-tools`")
    lab.fmu("m", [Y])
    lab.run({"a": "m"})
    host, _ = split_address(profiles.load(lab.dir / "profile.toml").brokers["broker-1"])
    public = Authority.create(tmp_path / "public")
    site = public.issue(Identity("broker", "web", "site"), tmp_path / "site", [host]).folder
    (store := tmp_path / "home/.pki/nssdb").mkdir(parents=True)
    for words in (["-N", "--empty-password"], ["-A", "-n", "public", "-t", "C,,", "-i", site / CA_FILE]):
        subprocess.run(["certutil", "-d", f"sql:{store}", *words], check=True)

    def link():
        trusting = {"SSL_CERT_FILE": str(site / CA_FILE)}
        return lab.convoy("dashboard", "--direct", "--no-open", env=trusting).stdout.strip()

    with chromium(home=tmp_path / "home") as browser:
        with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
            browser.new_page().goto(link())
        (config,) = find(lab.dir, "broker.toml")
        tls = f'tls = {{ certificate = "{site / CERTIFICATE_FILE}", key = "{site / KEY_FILE}" }}\n'
        config.write_text(tls + config.read_text())
        lab.fleet("kill", "broker-1")
        lab.fleet("start", "broker-1")
        page = browser.new_page()
        assert page.goto(until(link)).security_details()["protocol"].startswith("TLS")
        expect(page.locator("#who")).to_contain_text("engineer")
        expect(page.locator("a.run-row")).to_contain_text("run")
