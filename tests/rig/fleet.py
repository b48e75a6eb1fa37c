"""A fleet that is commanded through the `convoy` command, and looked into from outside."""

import contextlib
import hashlib
import http.client
import io
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tomllib
import zipfile
from datetime import datetime
from pathlib import Path

import numpy as np

ENDED = {"finished", "failed", "cancelled"}
ARCHIVES = ["archive-damaged", "archive-sound"]


def sha(data):
    return hashlib.sha256(data).hexdigest()


def matrix(table, columns):
    """A result as the oracle holds it: float64 rows."""
    return np.column_stack([table[name].to_numpy().astype(np.float64) for name in columns])


def write_fleet(folder, suppliers, brokers=3, replicas=3, witness=True, sites=1, archives=False, **overrides):
    text = f"[brokers]\ncount = {brokers}\nreplicas = {replicas}\nwitness = {json.dumps(witness)}\n"
    text += f"sites = {sites}\nround_trip_ms = 10\n" * (sites > 1)
    text += f"archive = {json.dumps(ARCHIVES)}\n" * archives
    for name, entry in suppliers.items():
        text += f"[suppliers.{name}]\n" + "".join(
            f"{k} = {json.dumps(v)}\n" for k, v in (entry | overrides).items()
        )
    (folder / "fleet.toml").write_text(text)


def stat(pid):
    """(state, parent) of a live process, or None."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        return None if fields[0] in b"ZX" else (fields[0].decode(), int(fields[1]))
    except (OSError, IndexError):
        return None


class Fleet:
    def __init__(self, folder):
        self.folder, self.dir = folder, folder / "fleet"
        self.profile, self.operator = self.dir / "profile.toml", self.dir / "operator.toml"
        self.splitter, self.mounts = None, []

    def __enter__(self):
        try:
            self.do("up", self.folder / "fleet.toml", timeout=300)
        except BaseException:
            self.__exit__()
            raise
        self.refresh()
        return self

    def __exit__(self, *error):
        self.convoy("fleet", "down", "--dir", self.dir, timeout=120)
        if self.splitter:
            self.splitter.kill()
            self.splitter.wait()
        for folder in self.mounts:
            subprocess.run(["umount", "--lazy", folder])

    def shrink_disks(self, size):
        """Restarts every broker on a tmpfs of its own, so that it can be filled."""
        self.do("kill", *(brokers := self.named("broker")))
        for name in brokers:
            shutil.move(data := self.data(name), kept := self.folder / "moving")
            data.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", data], check=True)
            self.mounts.append(data)
            shutil.copytree(kept, data, dirs_exist_ok=True)
            shutil.rmtree(kept)
        self.do("start", *brokers, "--wait")

    def enrol(self, company, name):
        """Lets a further person join. `profile_of` then knows that name."""
        invitation = self.convoy("invite", "customer", company, "--profile", self.operator).stdout.split()
        proxy = tomllib.loads(self.profile.read_text())["proxy"]
        done = self.convoy(
            "join",
            next(word for word in invitation if word.startswith("convoy1_")),
            "--name",
            name,
            "--proxy",
            proxy,
            "-o",
            self.dir / f"{name}.toml",
        )
        assert not done.returncode, done.stderr

    def insert_splitter(self):
        """Restarts every node behind splitter.py, so that `hold` works."""
        relay = tomllib.loads(self.profile.read_text())["proxy"].rpartition("@")[2]
        self.hold([])
        self.splitter = subprocess.Popen(
            [sys.executable, Path(__file__).with_name("splitter.py"), relay, self.folder / "held.json"],
            stdout=subprocess.PIPE,
            text=True,
        )
        address = f"{relay.rpartition(':')[0]}:{int(self.splitter.stdout.readline())}"
        self.do("kill", *self.nodes)
        for node in self.nodes.values():
            config = Path(node["config"])
            config.write_text(config.read_text().replace(f"@{relay}", f"@{address}"))
        self.do("start", *self.nodes, "--wait")

    def hold(self, pairs):
        """Holds all that each pair's first node sends to its second."""

        def names(node):
            return filter(None, (node, self.nodes[node]["address"]))

        (draft := self.folder / "held.new").write_text(
            json.dumps([[x, y] for a, b in pairs for x in names(a) for y in names(b)])
        )
        draft.replace(self.folder / "held.json")

    def convoy(self, *words, timeout=60):
        try:
            return subprocess.run(
                [sys.executable, "-m", "convoy", *map(str, words)],
                text=True,
                capture_output=True,
                timeout=timeout,
                env=os.environ | {"CONVOY_PROFILE": str(self.profile)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "", f"no end after {timeout} s")

    def do(self, verb, *words, timeout=120):
        done = self.convoy("fleet", verb, *words, "--dir", self.dir, timeout=timeout)
        if done.returncode:
            raise RuntimeError(f"convoy fleet {verb} {words}: {done.stderr.strip()[-400:]}")
        return done.stdout

    def admin(self, *words, timeout=60):
        return self.convoy("broker", *words, "--profile", self.operator, timeout=timeout)

    def prune(self):
        return self.convoy("archive", "prune", "--profile", self.operator)

    def refresh(self):
        self.nodes = {node["name"]: node for node in json.loads(self.do("status", "--json"))["nodes"]}
        return self.nodes

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def data(self, name):
        return self.dir / "nodes" / name / "data"

    def witness(self, name):
        path = tomllib.loads(Path(self.nodes[name]["config"]).read_text()).get("witness")
        return path and Path(path)

    def pid(self, name):
        return json.loads((self.dir / "nodes" / name / "process.json").read_text())["pid"]

    def health(self, name):
        context = ssl.create_default_context(cafile=self.dir / "nodes" / name / "credentials" / "ca.pem")
        context.check_hostname = False
        link = http.client.HTTPSConnection(self.nodes[name]["address"], timeout=1, context=context)
        try:
            link.request("GET", "/health")
            return link.getresponse().read().decode().strip()
        except (OSError, http.client.HTTPException):
            return "silent"
        finally:
            link.close()

    def profile_of(self, brokers, direct=False, who="customer", person="profile"):
        """A profile that names only these brokers. `direct` reaches a cut broker too. A person's profiles
        share one folder of credentials, as a renewal would void any copy."""
        base = tomllib.loads((self.dir / f"{person}.toml").read_text())
        path = self.folder / "profiles" / f"{who}-{'-'.join(brokers)}-{direct}" / "profile.toml"
        path.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileExistsError):
            (path.parent / "credentials").symlink_to(self.dir / base["credentials"])
        lines = ['credentials = "credentials"', f'proxy = "{"" if direct else base["proxy"]}"', "[brokers]"]
        path.write_text("\n".join(lines + [f'{name} = "{self.nodes[name]["address"]}"' for name in brokers]))
        return path

    def tree(self, host):
        """A host's fork server, workers and scouts, by their names and parents. Runners count as workers."""
        pids = json.loads(self.do("status", "--json"))["nodes"]
        pids = next(node["pids"] for node in pids if node["name"] == host)
        parents = {pid: found[1] for pid in pids if (found := stat(pid))}
        roles = {"fork server": [], "worker": [], "scout": [], "driver": []}
        for pid in parents.keys() - pids[:1]:
            with contextlib.suppress(OSError):
                name = Path(f"/proc/{pid}/comm").read_text().strip()
                roles["driver"] += [pid] * (name == "convoy-driver")
                is_scout = name == "convoy-scout"
                roles["scout" if is_scout else "fork server" if parents[pid] == pids[0] else "worker"].append(
                    pid
                )
        return roles

    def listeners(self):
        """How many host processes were looked at, and those with a listening or UDP socket."""
        inodes = set()
        for table in ("tcp", "tcp6", "udp", "udp6"):
            if (path := Path("/proc/net") / table).exists():
                rows = [line.split() for line in path.read_text().splitlines()[1:]]
                inodes |= {f"socket:[{row[9]}]" for row in rows if row[3] == "0A" or table.startswith("udp")}
        rows = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()[1:]]
        inodes |= {f"socket:[{row[6]}]" for row in rows if int(row[3], 16) & 0x10000}
        nodes = json.loads(self.do("status", "--json"))["nodes"]
        pids, found = (
            [(node["name"], pid) for node in nodes if node["role"] == "host" for pid in node["pids"]],
            [],
        )
        for name, pid in pids:
            with contextlib.suppress(OSError):
                found += [
                    name
                    for fd in os.listdir(f"/proc/{pid}/fd")
                    if os.readlink(f"/proc/{pid}/fd/{fd}") in inodes
                ]
        return len(pids), found

    def leaks(self, fmus, secrets):
        """Searches brokers' folders, and every zstd frame in them, for pieces of FMUs and for `secrets`,
        which are pieces of their states."""
        import sqlite3

        import zstandard

        needles = {b"fmi2DoStep", b"fmi3DoStep", b"<fmiModelDescription", *secrets}
        for fmu in fmus:
            needles.add(fmu.read_bytes()[-600:-552])
            with zipfile.ZipFile(fmu) as archive:  # its token is in its binary and its description
                needles.update(re.findall(rb'"\{?([-0-9a-f]{36})\}?"', archive.read("modelDescription.xml")))
        found, searched = set(), 0

        def search(data, where):
            nonlocal searched
            searched += len(data)
            found.update(f"{where}: {needle[:40]!r}" for needle in needles if needle in data)

        for broker in self.named("broker"):
            for path in (self.dir / "nodes" / broker).rglob("*"):
                if path.is_file() and path.name != "filler":
                    search(path.read_bytes(), f"{broker}/{path.name}")
            try:
                database = sqlite3.connect(self.data(broker) / "logs.sqlite")
                for (data,) in database.execute("SELECT CAST(data AS BLOB) FROM records WHERE kind != 18"):
                    if data and (at := data.find(b"\x28\xb5\x2f\xfd")) >= 0:
                        search(
                            zstandard.ZstdDecompressor().decompressobj().decompress(data[at:]),
                            f"{broker} record",
                        )
                database.close()
            except (sqlite3.Error, zstandard.ZstdError, UnicodeDecodeError):
                pass  # we damaged it ourselves
        return searched, sorted(found)

    def archived(self, archive):
        """The runs of which an archive has any part, in files that match their names."""
        runs = set()
        for path in (self.folder / archive).glob("*/*/*-*"):
            with contextlib.suppress(OSError, zipfile.BadZipFile):
                if sha(data := path.read_bytes()) in path.name:
                    file = zipfile.ZipFile(io.BytesIO(data))
                    runs |= {f"{path.parent.name}-{int(name.split('/')[0])}" for name in file.namelist()}
        return sorted(runs)

    def copies(self, offset_s):
        """Those whose start and end are both in an audit log, with `offset_s` added to their times."""
        found = {}
        for path in self.dir.glob("nodes/*/credentials/audit/*.jsonl"):
            for line in path.read_bytes().splitlines():
                with contextlib.suppress(ValueError, KeyError):  # we damaged it ourselves
                    entry = json.loads(line)
                    found.setdefault((path, entry["copy"]), {"host": path.parents[2].name}).update(
                        {entry["event"]: datetime.fromisoformat(entry["time"]).timestamp() + offset_s},
                        run=entry["run"],
                        models=entry["models"],
                        cpu_s=entry.get("cpu_s", 0),
                    )
        return [copy for copy in found.values() if {"started", "ended"} <= copy.keys()]

    def intermediates(self):
        done = self.convoy("members", "--json", "--profile", self.operator)
        brokers = json.loads(done.stdout)["brokers"] if not done.returncode else []
        return {each["name"]: each.get("intermediate", 0) for each in brokers}

    def tracebacks(self):
        found = []
        for path in self.dir.glob("nodes/*/log.txt"):
            lines = path.read_text(errors="replace").splitlines()
            found += [
                f"{path.parent.name}: {line[:150]} ... {line[-300:]}" for line in lines if "Traceback" in line
            ]
        return found
