"""A helper that is given up leaves nothing that fails as it is collected (bug 2922)."""

import asyncio
from asyncio.subprocess import PIPE

from convoy.host.models import preparer_pool
from convoy.host.models.unpacked import Order


def test_a_loop_may_end_before_a_killed_helper_has(tmp_path, monkeypatch):
    async def start_helper():
        """As a probe does, it has a child that holds its pipes. That lives until they are closed."""
        helper = await asyncio.create_subprocess_exec(
            "sh", "-c", "exec 3<&0; cat <&3 4>&1 >/dev/null & echo; wait", stdin=PIPE, stdout=PIPE
        )
        await helper.stdout.readline()
        helpers.append(helper)
        started.set()
        return helper

    async def main():
        task = asyncio.create_task(
            preparer_pool.PreparerPool().prepare(Order("m.fmu", 1, str(tmp_path), 0, 60))
        )
        await started.wait()
        task.cancel()  # as closing a library does, just before its loop cancels all that is left
        await asyncio.wait([task])

    started, helpers = asyncio.Event(), []
    monkeypatch.setattr(preparer_pool, "_start_helper", start_helper)
    asyncio.run(main())
    assert helpers[0]._transport.is_closing(), "or its finalizer would call on the closed loop"
