"""Links through the proxies that companies run. A test skips if its proxy is not installed."""

import os
import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop, own_address, until, wait_for_server

from convoy.errors import Refused, Unavailable
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route, split_address
from convoy.wire.trust.identity import Denied

TOOLS = Path(__file__).parents[3] / ".tools"
USER = "ann:p%40ss%2Fword"  # p@ss/word

SQUID = """
http_port {address}
auth_param basic program {folder}/check
acl known proxy_auth REQUIRED
acl here dst 127.0.0.0/8
http_access allow CONNECT here known
http_access deny all
dns_nameservers 127.0.0.1
visible_hostname proxy.test
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
netdb_filename none
cache_mem 0
shutdown_lifetime 0 seconds
"""
CHECK = """#!/bin/sh
while read user password; do [ "$user $password" = "ann p@ss/word" ] && echo OK || echo ERR; done
"""


class Echo(Recorder):
    def received(self, link, message):
        link.send(message)


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path)


def program(name, how):
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin:{TOOLS}/mitmproxy/bin")
    return path or pytest.skip(f"{name} is not installed ({how})")


@contextmanager
def running(address, *command):
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
        try:
            wait_for_server(address, lambda: process.poll() is None)
            yield
        finally:
            process.terminate()


@pytest.fixture
def squid():
    squid, address = program("squid", "apt-get install squid"), own_address()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "squid.conf").write_text(SQUID.format(address=address, folder=folder))
        (folder / "check").write_text(CHECK)
        for path in folder, *folder.iterdir():
            path.chmod(0o755)  # squid gives up root
        with running(address, squid, "-N", "-n", f"convoy{os.getpid()}", "-f", folder / "squid.conf"):
            yield address


@pytest.fixture
def mitmproxy(keys, tmp_path):
    mitmdump = program("mitmdump", "pip install mitmproxy, in the venv .tools/mitmproxy")
    host, port = split_address(address := own_address())
    options = [f"confdir={tmp_path}", f"ssl_verify_upstream_trusted_ca={keys.folder}/authority/ca.pem"]
    options += [f"listen_host={host}", f"listen_port={port}", "proxyauth=ann:p@ss/word"]
    with running(address, mitmdump, "-q", *(f"--set={option}" for option in options)):
        yield f"http://{USER}@{address}", tmp_path / "mitmproxy-ca-cert.pem"


async def check_echo(keys, server, route):
    near, notes = Recorder(), [Note(1, b"step"), Note(2, os.urandom(1_000_000))]
    link = await dial("broker-1", server.address, keys.issue("host", "voltcell-1"), near, Note, route)
    for note in notes:
        link.send(note)
    await until(lambda: len(near.messages) == 2 or link.closed)
    assert near.messages == notes and link.peer.name == "broker-1"
    link.close()


@on_uvloop
async def test_squid_with_a_password(keys, squid):
    async with broker(keys, Echo()) as server:
        await check_echo(keys, server, Route(f"http://{USER}@{squid}"))
        for user in "", "ann:guess@":
            with pytest.raises(Denied, match=f"proxy {squid}: the proxy wants a valid user") as denial:
                await check_echo(keys, server, Route(f"http://{user}{squid}"))
            assert "guess" not in str(denial.value)


@on_uvloop
async def test_a_proxy_that_inspects_tls_works_once_its_authority_is_named(keys, mitmproxy, tmp_path):
    proxy, ca_file = mitmproxy
    async with broker(keys, Echo()) as server:
        with pytest.raises(Denied, match="if a proxy inspects TLS, set ca_file"):
            await check_echo(keys, server, Route(proxy))
        await check_echo(keys, server, Route(proxy, ca_file))
    async with broker(keys, Echo(), name="broker-2") as server:
        with pytest.raises(Denied, match="broker-2 of korvath answers"):
            await check_echo(keys, server, Route(proxy, ca_file))
    async with broker(Keys(tmp_path / "unknown to the proxy")) as server:
        with pytest.raises(Unavailable, match=r"must trust the cluster's ca\.pem"):
            await check_echo(keys, server, Route(proxy, ca_file))


def test_the_environment_names_the_proxy_unless_the_configuration_does(monkeypatch):
    for name in "https_proxy", "no_proxy":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", "ann:pw@proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", "other.test, .inside.test")
    assert Route().proxy_for("broker.test:443") == "http://ann:pw@proxy.test:3128"
    assert Route().proxy_for("broker.inside.test:443") is None
    assert Route().proxy_for("127.0.0.1:443") is None
    assert Route("").proxy_for("broker.test:443") is None
    assert Route("http://own.test:1").proxy_for("broker.inside.test:443") == "http://own.test:1"


@pytest.mark.parametrize("proxy", ["ftp://a:secret@h:1", "http://a:secret/x@h:1", "http://a:secret@h:port"])
def test_a_bad_proxy_setting_is_refused_without_showing_its_password(proxy):
    with pytest.raises(Refused, match="not of the form") as refusal:
        Route(proxy).proxy_for("broker.test:443")
    assert "secret" not in str(refusal.value)
