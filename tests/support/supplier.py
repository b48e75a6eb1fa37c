"""Host configurations, a real S3 server, and a vault in memory on a clock that never waits."""

import asyncio
import contextlib
import json
import os
import selectors
import shutil
import socket
import subprocess
import time
from pathlib import Path

from support.net import own_address

from convoy.host.owner.config import INHERITED_FILE, S3, HostConfig, Policy
from convoy.host.snapshots.open_vault import open_store
from convoy.objects.store import Entry
from convoy.wire.link.route import split_address
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import CERTIFICATE_FILE, Identity

_TOOLS = Path(__file__).parents[2] / ".tools" / "seaweedfs" / "bin"
WEED = shutil.which("weed", path=os.pathsep.join([str(_TOOLS), os.environ.get("PATH", "")]))
NO_WEED = "needs seaweedfs: micromamba create -p .tools/seaweedfs -c conda-forge seaweedfs"
BUCKET = "vault"


def host_config(folder: Path, name="voltcell-1", **keys) -> HostConfig:
    """Hosts made in one folder share their models, their vault and their cluster's authority."""
    (folder / "models").mkdir(parents=True, exist_ok=True)
    defaults = {
        "supplier": "voltcell",
        "data": folder / name / "data",
        "credentials": folder / name,
        "models": folder / "models",
        "brokers": {"broker-1": "127.0.0.1:1"},
        "vault": str(folder / "vault"),
        "vault_secret": "s" * 32,
        "link_mbit_s": 100_000,
        "defaults": Policy(customers=("*",)),
    }
    config = HostConfig(name=name, **defaults | keys)
    if not (config.credentials / CERTIFICATE_FILE).exists() and "credentials" not in keys:
        identity = Identity("host", config.supplier, name)
        Authority.create(folder / "authority").issue(identity, config.credentials)
        (config.credentials / INHERITED_FILE).touch()  # as joining does
    return config


def _claim_ports(claim: socket.socket, count: int) -> range:
    """SeaweedFS names its sockets in /tmp by port alone, so no two servers may share one on any address."""
    for first in range(20_000, 30_000, count):
        with contextlib.suppress(OSError):
            claim.bind(f"\0convoy-seaweedfs-{first}")
            return range(first, first + count)
    raise RuntimeError("too many S3 servers are running")


@contextlib.contextmanager
def seaweedfs(folder: Path):
    """Runs an S3 server on loopback, with the bucket BUCKET, and gives the [s3] table that reaches it."""
    options = [
        f"-{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")
    ]
    (host, _), claim = split_address(own_address()), socket.socket(socket.AF_UNIX)
    ports = dict(zip(options, _claim_ports(claim, len(options)), strict=True))
    s3 = S3(f"http://{host}:{ports['-s3.port']}", access_key_id="voltcell", secret_access_key="for-tests")
    keys = [{"accessKey": s3.access_key_id, "secretKey": s3.secret_access_key}]
    identity = {"name": "voltcell", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = [
        *(WEED, "server", f"-dir={folder}", f"-ip={host}", f"-ip.bind={host}", "-master.telemetry=false"),
        *("-s3", f"-s3.config={folder / 's3.json'}", "-s3.port.iceberg=0", "-volume.minFreeSpace=0"),
        *("-master.volumeSizeLimitMB=1024", "-volume.max=32", "-master.peers=none"),
        *(f"{option}={port}" for option, port in ports.items()),
    ]
    with (folder / "weed.log").open("wb") as log:
        server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
    try:
        store = open_store(host_config(folder, vault=f"s3://{BUCKET}", s3=s3))
        deadline_s = time.monotonic() + 120
        while True:
            try:
                for _ in range(2):  # the first write makes the bucket, and the second waits for its volumes
                    store.put("ready", b"ready")
                store.delete(["ready"])
                break
            except OSError:
                if server.poll() is not None or time.monotonic() > deadline_s:
                    raise RuntimeError((folder / "weed.log").read_text()[-3000:]) from None
                time.sleep(0.2)
        yield s3
    finally:
        server.kill()
        server.wait()
        claim.close()


class _Skipping(selectors.DefaultSelector):
    now_s = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "deadlock"
        self.now_s += timeout
        return []


def run_on_fake_clock(main):
    selector = _Skipping()
    loop = asyncio.SelectorEventLoop(selector)
    loop.time = lambda: selector.now_s
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(main)


class MemoryVault:
    """As vault.access.Vault. `delay_s()` passes before each call takes effect, and again after."""

    def __init__(self, delay_s=lambda: 0.0):
        self.objects = {}
        self.puts = []  # (time, key, size)
        self._delay_s = delay_s

    async def _call(self, effect):
        await asyncio.sleep(self._delay_s())
        result = effect(asyncio.get_running_loop().time())
        await asyncio.sleep(self._delay_s())
        return result

    async def put(self, key, data):
        def effect(now_s):
            self.objects[key] = data, int(now_s)  # S3 gives whole seconds
            self.puts.append((now_s, key, len(data)))

        await self._call(effect)

    async def get(self, key):
        return await self._call(lambda _: self.objects.get(key, [None])[0])

    async def list(self, folder):
        return await self._call(
            lambda _: [
                Entry(key, len(data), at)
                for key, (data, at) in self.objects.items()
                if key.startswith(folder + "/")
            ]
        )

    async def delete(self, keys):
        for key in keys:
            await self._call(lambda _, key=key: self.objects.pop(key, None))
