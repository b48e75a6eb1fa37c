# Runs at commit 572dd92, where it is bench/vault.py.
"""The vault behind a supplier's link: seaweedfs, through the fleet's relay at 200 Mbit/s and 60 ms.

    python bench/vault.py

It takes about five minutes. Bytes are counted by the relay, so they include HTTP.
"""

import asyncio
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from itertools import count, takewhile
from pathlib import Path

sys.path.pop(0)  # bench/ has a `support` too
sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from convoy.fleet.layout import SWITCHBOARD_FILE, Layout, Line, Node
from convoy.fleet.switchboard import Switchboard
from convoy.host.owner.config import S3
from convoy.host.snapshots.store import Snapshots
from support.supplier import BUCKET, free_ports, host_config, seaweedfs

LINK_MBIT_S = 200
THIN_MBIT_S = 5  # what one host is told, so that small snapshots alone fill its share
STATE_BYTES = 50_000_000
PACKS = 4
SMALL = 1000


async def measure(folder: Path, layout: Layout, s3: S3) -> None:
    switchboard = Switchboard(folder / SWITCHBOARD_FILE)

    def host(number: int, link_mbit_s: float = LINK_MBIT_S) -> Snapshots:
        name = layout.nodes[number].name
        keys = {"vault": f"s3://{BUCKET}", "s3": s3, "proxy": layout.proxy_for(name)}
        return Snapshots(host_config(folder, name, link_mbit_s=link_mbit_s, **keys))

    def total(counter: Callable[[int], int]) -> int:
        return sum(map(counter, layout.slots().values()))

    def state(pack: int, step: int) -> bytes:
        third = STATE_BYTES // 3
        return random.Random(f"{pack} {step}").randbytes(third) + random.Random(pack).randbytes(2 * third)

    def store(by: Snapshots, run: str, group: int, step: int, data: bytes) -> Awaitable[int | None]:
        file = folder / f"{run}-{group}"
        file.write_bytes(data)
        return by.store(run, group, step, file)

    async def timed(name: str, work: Iterable[Awaitable[object]], link_mbit_s: float = LINK_MBIT_S) -> None:
        work = list(work)
        before = total(switchboard.sent_bytes), total(switchboard.received_bytes)
        started_s, cpu_s, stall_s = time.monotonic(), time.process_time(), 0.0
        done = asyncio.gather(*work)
        while not done.done():
            slept_s = time.monotonic()
            await asyncio.sleep(0.01)
            stall_s = max(stall_s, time.monotonic() - slept_s - 0.01)
        assert all(done.result()), name
        seconds = time.monotonic() - started_s
        up, down = total(switchboard.sent_bytes) - before[0], total(switchboard.received_bytes) - before[1]
        link_bytes = link_mbit_s * 1e6 / 8 * seconds
        print(
            f"{name}: {seconds:.1f} s; up {up / 1e6:.1f} MB ({up / link_bytes:.1%} of the link), "
            f"down {down / 1e6:.1f} MB ({down / link_bytes:.1%}); {time.process_time() - cpu_s:.1f} CPU s; "
            f"the loop waited {stall_s * 1e3:.0f} ms at most",
            flush=True,
        )

    hosts = [host(number) for number in range(PACKS + 1)]
    packs = range(PACKS)
    await timed("first snapshots, 4 hosts", (store(hosts[n], "run", n, 1, state(n, 1)) for n in packs))
    await timed("second snapshots, 4 hosts", (store(hosts[n], "run", n, 2, state(n, 2)) for n in packs))
    await timed("restore 4 on 1 host", (hosts[-1].fetch("run", n, 9, folder / f"in-{n}") for n in packs))
    assert all((folder / f"in-{n}").read_bytes() == state(n, 2) for n in packs)
    print(f"  transfer_s expects {hosts[-1].transfer_s(PACKS * STATE_BYTES):.1f} s")
    for n in packs:
        (folder / f"origin-{n}").write_bytes(state(n, 0))
    fetches = (hosts[-1].fetch("run", n, 9, folder / f"in-{n}", folder / f"origin-{n}") for n in packs)
    await timed("the same, given their states at step 0", fetches)
    assert all((folder / f"in-{n}").read_bytes() == state(n, 2) for n in packs)
    await timed("third snapshots, by that host", (store(hosts[-1], "run", n, 3, state(n, 3)) for n in packs))
    small = random.Random(0).randbytes(500)
    await timed(f"{SMALL} small snapshots", (store(hosts[0], "small", n, 1, small) for n in range(SMALL)))
    await timed("restore 300 small", (hosts[1].fetch("small", n, 9, folder / f"in-{n}") for n in range(300)))

    async def keep_storing(by: Snapshots, group: int) -> bool:
        steps = takewhile(lambda _: time.monotonic() < end_s, count(1))
        return all([await store(by, "thin", group, step, small) for step in steps])

    await asyncio.sleep(10)  # the earlier leases lapse
    thin, end_s = host(0, THIN_MBIT_S), time.monotonic() + 40
    await timed("small ones without pause", (keep_storing(thin, n) for n in range(16)), THIN_MBIT_S)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch, seaweedfs(Path(scratch)) as s3:
        folder = Path(scratch)
        nodes = [Node(f"voltcell-{number}", "host", "voltcell") for number in range(PACKS + 1)]
        line = Line(60, LINK_MBIT_S, s3.endpoint.removeprefix("http://"))
        layout = Layout(f"127.0.0.1:{free_ports(1)[0]}", 0, nodes, {"voltcell": line})
        layout.save(folder)
        with subprocess.Popen([sys.executable, "-m", "convoy.fleet.relay", scratch]) as relay:
            try:
                time.sleep(2)
                asyncio.run(measure(folder, layout, s3))
            finally:
                relay.kill()


if __name__ == "__main__":
    main()
