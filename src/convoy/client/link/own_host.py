"""Hosts the FMUs that a customer's scenarios name by a path, with a host agent in a child process.

Each file is first copied into a folder of this user's, under a name that has its hash. Only those copies are
ever hosted. So an edit changes no earlier run, and a broker can name nothing that the user did not.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import IO
from weakref import WeakSet

from convoy.client.link.profile import Profile
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.scenario.model import own_models
from convoy.scenario.model.definition import Scenario
from convoy.text import printable
from convoy.wire.trust.identity import DAY_S, Credentials
from convoy.wire.trust.own_hosts import host_of

KEPT_DAYS = 14  # after a copy was last hosted
_STOPPING_S = 20.0


def _supplier_of(credentials: Credentials) -> str:
    return own_models.supplier_name(credentials.identity.company, credentials.identity.name)


def _folder_of(credentials: Credentials, cluster: str) -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute()
    return cache / "convoy" / "own" / f"{_supplier_of(credentials)}-{cluster}"


def take_along(credentials: Credentials, new_cluster: str) -> None:
    """Before a move to a recovered cluster, whose unfinished runs need the same copies."""
    old, new = (_folder_of(credentials, each) for each in (credentials.cluster, new_cluster))
    try:
        for file in old.glob("*.fmu"):
            new.mkdir(mode=0o700, exist_ok=True)
            if not (new / file.name).exists():
                Path(shutil.copy2(file, new / "arriving")).replace(new / file.name)
    except OSError as error:
        raise Refused(printable(f"cannot copy your own models to {new}: {error.strerror}")) from None


class OwnHost:
    """It starts its agent only once there is something to host, and ends it at `close`."""

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._lock = threading.Lock()
        self._agent: subprocess.Popen[str] | None = None
        self._printer: threading.Thread | None = None
        self._hosted: set[Path] = set()
        self._sources: dict[str, Path] = {}  # by a copy's name, for messages
        _HOSTS.add(self)

    def _disown(self) -> None:
        """In a forked child, to which the parent's agent would seem dead. It may start its own."""
        _PARENTS_AGENTS.append(self._agent)
        self._lock, self._agent, self._printer, self._hosted = threading.Lock(), None, None, set()

    @cached_property
    def _credentials(self) -> Credentials:
        return Credentials.load(self._profile.credentials)

    @property
    def _supplier(self) -> str:
        return _supplier_of(self._credentials)

    @property
    def _folder(self) -> Path:
        return _folder_of(self._credentials, self._credentials.cluster)

    @property
    def is_hosting(self) -> bool:
        return bool(self._hosted)

    def host(self, scenarios: list[Scenario]) -> list[Scenario]:
        """Gives them as the brokers need them, once those have been offered each of the customer's models."""
        files = own_models.files(scenarios)
        if files and sys.platform != "linux":
            raise Refused(f"{printable(min(files))}: only a Linux machine can host a model")
        scenarios = own_models.renamed(scenarios, {text: self._keep(path) for text, path in files.items()})
        models = {unit.model for scenario in scenarios for unit in scenario.units.values()}
        if lacking := self.host_again(models):
            raise Refused(
                f"{printable(lacking[0])} is a customer's own file, of which these credentials have no copy "
                'on this machine; name it in a scenario, as in model = "./controller.fmu"'
            )
        return scenarios

    def host_again(self, models: Iterable[str]) -> list[str]:
        """Of these, hosts those of which it has a copy. Gives the other ones that are a customer's own."""
        if not (wanted := set(filter(own_models.is_own, models))):
            return []
        copies = {f"{self._supplier}/{file.stem}": file for file in self._folder.glob("*.fmu")}
        with self._lock:
            if new := {copies[model] for model in wanted & copies.keys()} - self._hosted:
                self._offer(self._hosted | new)
                self._hosted |= new
        self.keep_up()
        return sorted(wanted - copies.keys())

    def keep_up(self) -> None:
        """Starts another agent if the last has died."""
        with self._lock:
            if self._hosted and self._agent and self._agent.poll() is not None:
                self._offer(self._hosted)

    def close(self) -> None:
        with self._lock:
            self._hosted.clear()
            self._stop()

    def _keep(self, path: Path) -> str:
        """Copies the file, and gives its SUPPLIER/MODEL."""
        host_of(self._credentials.identity, "0" * 8)  # refuses a viewer
        try:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=self._folder) as scratch:
                draft = shutil.copyfile(path, Path(scratch, "draft"))
                name = own_models.model_name(path.stem, draft)
                if not (kept := self._folder / f"{name}.fmu").exists():
                    with draft.open("rb") as file:
                        os.fsync(file.fileno())
                    draft.replace(kept)
            os.utime(kept)
        except OSError as error:
            raise Refused(printable(f"{path}: cannot copy it to {self._folder}: {error.strerror}")) from None
        self._sources[name] = path
        return f"{self._supplier}/{name}"

    def _prune(self, in_use: set[Path]) -> None:
        for file in self._folder.glob("*.fmu"):
            with suppress(OSError):  # another program may be at it too
                if file in in_use - self._hosted:
                    os.utime(file)
                elif file not in in_use and file.stat().st_mtime < time.time() - KEPT_DAYS * DAY_S:
                    file.unlink()

    def _offer(self, files: set[Path]) -> None:
        self._prune(files)
        if not self._agent or self._agent.poll() is not None:
            self._start()
        assert self._agent and self._agent.stdin and self._agent.stdout
        try:
            print(json.dumps(sorted(map(str, files))), file=self._agent.stdin, flush=True)
            answer = json.loads(self._agent.stdout.readline())
        except (OSError, ValueError):
            raise ConvoyError("the process that hosts your own models has ended") from None
        except KeyboardInterrupt:  # its late answer must not pass for that to the next question
            self._agent.terminate()
            self._agent.wait()
            raise
        if "unavailable" in answer:
            raise Unavailable(f"your own models cannot be offered: {answer['unavailable']}")
        if "refused" in answer:
            what = self._sources.get(model := answer.get("model", "your own models"), model)
            raise Refused(f"{printable(str(what))} cannot be hosted: {answer['refused']}")

    def _start(self) -> None:
        self._stop()
        profile, pipe = self._profile, subprocess.PIPE
        self._scratch = tempfile.mkdtemp(prefix="convoy-own-")
        command = [sys.executable, "-P", "-m", "convoy.host.own_service", self._scratch]
        # In a session of its own, so that Ctrl-C is no crash of a model's.
        self._agent = agent = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, errors="replace", start_new_session=True
        )
        self._printer = threading.Thread(target=_print_all, args=[agent.stderr], daemon=True)
        self._printer.start()
        settings = {key: getattr(profile, key) for key in ("credentials", "brokers", "proxy", "ca_file")}
        print(json.dumps(settings, default=str), file=agent.stdin)

    def _stop(self) -> None:
        if not (agent := self._agent):
            return
        assert agent.stdin and agent.stdout and self._printer
        with suppress(OSError):
            agent.stdin.close()
        try:
            agent.wait(_STOPPING_S)
        except subprocess.TimeoutExpired:
            agent.kill()
            agent.wait()
        shutil.rmtree(self._scratch, ignore_errors=True)  # it may have been killed
        agent.stdout.close()
        self._printer.join(1.0)
        self._agent = None


def _disown_all() -> None:
    for host in _HOSTS:
        host._disown()


_HOSTS = WeakSet[OwnHost]()
_PARENTS_AGENTS: list[object] = []  # kept, as closing their pipes could wait for a thread that no fork copies
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disown_all)


def _print_all(lines: IO[str]) -> None:
    """Through `sys.stderr`, which a notebook or a live display may have replaced."""
    with lines:
        for line in lines:
            with suppress(OSError, ValueError):
                sys.stderr.write(line)
