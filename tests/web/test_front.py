"""Posts that overlap, on a cluster with a fake clock."""

import asyncio
from types import SimpleNamespace

import pytest
from support.front import CUSTOMER, Cluster, ring
from support.net import on_uvloop

from convoy.errors import Refused
from convoy.web.v1 import front
from convoy.web.v1.routes import UPLOAD_BYTES
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.link.http import Request
from convoy.wire.messages.requests import GetBatches


class Poster:
    def __init__(self):
        self.cluster, self.woken = Cluster(), asyncio.Event()
        self._front = front.Front(self._ask, lambda _: SimpleNamespace(owner=CUSTOMER, scope="submit"), None)

    async def _ask(self, who, request):
        return self.cluster.ask(request, who=who)

    async def post(self, key, form=b"sound", query=(), size_bytes=99, reading=None):
        async def read_body(most_bytes):
            if reading:
                reading.set()
                await self.woken.wait()
            return form

        headers = {"authorization": "Bearer t", "idempotency-key": key, "content-length": str(size_bytes)}
        request = Request("POST", "/v1/batches", dict(query), headers, read_body=read_body)
        return (await asyncio.wait_for(self._front.answer(request), 60)).status

    async def stall(self, key, **options):
        task = asyncio.create_task(self.post(key, reading=(reading := asyncio.Event()), **options))
        await asyncio.wait_for(reading.wait(), 60)
        return task


@pytest.fixture
def poster(monkeypatch):
    async def read_apart(form):
        if not form.endswith(b"sound"):
            raise Refused("not a form")
        return pack_scenarios([ring()])

    monkeypatch.setattr(front, "_read_apart", read_apart)
    return Poster()


@pytest.mark.parametrize("fault", [{"form": b"broken"}, {"query": {"no": "1"}}, None])
@on_uvloop
async def test_a_post_takes_no_effect_once_its_key_has_been_refused(poster, fault):  # bug 2036
    abandoned = await poster.stall("night")
    if fault:
        assert await poster.post("night", **fault) == 400
    else:
        submit = poster.cluster.submission([ring()], priority=10**9)
        submit.key = "night"
        poster.cluster.refusal(submit)
    poster.woken.set()
    assert await abandoned == 503
    assert not poster.cluster.demand(GetBatches()).batches
    assert await poster.post("night") == 200


@on_uvloop
async def test_stalled_uploads_hold_up_no_colleague(poster):  # bug 2057
    stalled = [await poster.stall(key, size_bytes=UPLOAD_BYTES) for key in "abc"]
    assert await poster.post("colleague") == 200
    stalled.append(await poster.stall("d", size_bytes=UPLOAD_BYTES))
    assert await poster.post("colleague") == 429
    poster.woken.set()
    assert await asyncio.gather(*stalled) == [200] * 4
    assert await poster.post("colleague") == 200


@on_uvloop
async def test_a_post_takes_no_effect_once_its_key_was_told_to_wait(poster):  # bug 2663
    stalled = [await poster.stall(key, size_bytes=UPLOAD_BYTES) for key in "abcd"]
    assert await poster.post("a") == 429
    poster.woken.set()
    assert await asyncio.gather(*stalled) == [503, 200, 200, 200]
    assert await poster.post("a") == 200
