"""A wrong date spoils no certificate."""

import contextlib
import time
import types

import pytest
from support.net import Keys, Note, Recorder, on_uvloop

from convoy.wire.link.dialer import dial
from convoy.wire.link.server import listen
from convoy.wire.trust import authority, identity
from convoy.wire.trust.identity import DAY_S, Credentials


@contextlib.contextmanager
def date_off_by(days):
    """For the code that makes and judges certificates. OpenSSL keeps the true one."""
    now_s = time.time() + days * DAY_S
    with pytest.MonkeyPatch.context() as patch:
        for module in authority, identity:
            patch.setattr(module, "time", types.SimpleNamespace(time=lambda: now_s))
        yield


async def serve(keys, folder, with_authority):
    authority = keys.authority if with_authority else None
    return await listen(
        "127.0.0.1:0", Credentials.load(folder), lambda _: (Recorder(), Note), authority=authority
    )


@pytest.mark.parametrize("days", [100, 4000, -4000])
@on_uvloop
async def test_a_certificate_that_was_renewed_at_a_wrong_date_is_valid_at_the_right_one(tmp_path, days):
    keys = Keys(tmp_path)
    own = keys.issue("broker", "broker-1")
    with date_off_by(days):
        (await serve(keys, own.folder, with_authority=True)).close()
    assert Credentials.load(own.folder).certificate.der != own.certificate.der
    server = await serve(keys, own.folder, with_authority=False)
    assert not (await dial("broker-1", server.address, keys.issue("host", "h"), Recorder(), Note)).closed
    server.close()


@on_uvloop
async def test_a_certificate_that_has_yet_to_start_is_renewed(tmp_path):
    keys = Keys(tmp_path)
    with date_off_by(100):
        own = keys.issue("broker", "broker-1")
    assert own.certificate.x509.not_valid_before_utc.timestamp() > time.time() + 90 * DAY_S
    server = await serve(keys, own.folder, with_authority=True)
    assert not (await dial("broker-1", server.address, keys.issue("host", "h"), Recorder(), Note)).closed
    server.close()
