"""The process that hashes, unpacks and probes FMUs, so that the agent never loads one, nor FMPy.

It reads one Order a line, and writes one Answer a line.
"""

import errno
import fcntl
import hashlib
import os
import shutil
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from convoy.errors import ConvoyError, Refused
from convoy.fmi.package import archive, symbols
from convoy.fmi.package.model import Model
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe.describe import unpack, with_access
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox import confinement, host_libraries, trouble
from convoy.host.models.model_folder import is_alike, stamp_of
from convoy.host.models.unpacked import Answer, ModelStore, Order, Prepared
from convoy.wire.messages import unoffered

_NICENESS = 10
_OF_THE_MACHINE = *trouble.ERRORS, errno.ETIMEDOUT, errno.ENOTCONN, errno.EAGAIN


def prepare(order: Order) -> Answer:
    store = ModelStore(Path(order.store), platform_id(), order.wine)
    store.installed_ns = order.installed_ns  # the agent's, should Convoy be upgraded under it
    with ExitStack() as stack:
        scratch = stack.enter_context(tempfile.TemporaryDirectory(prefix="copy-", dir=store.folder))
        # What is hashed and unpacked is a copy, which nobody can change in between.
        copy = Path(scratch) / Path(order.fmu).name
        before = stamp_of(order.fmu)
        shutil.copyfile(order.fmu, copy)
        if order.stamp and not all(is_alike(order.stamp, each) for each in (before, stamp_of(order.fmu))):
            return Answer(problem="its file has changed again", is_passing=True)
        with copy.open("rb") as file:
            sha256 = hashlib.file_digest(file, "sha256").hexdigest()
            os.fsync(file.fileno())  # it may replace the only other copy
        if order.sha256 not in ("", sha256):
            return Answer(problem="this copy of it is damaged")
        (store.folder / sha256).mkdir(exist_ok=True)
        lock = stack.enter_context((store.folder / sha256 / "lock").open("w"))
        fcntl.flock(lock, fcntl.LOCK_EX)  # the same file under another name, or a killed agent's helper
        if (prepared := store.load(sha256, order.text_bytes)) and store.mend(prepared):
            holds = prepared.loadable and prepared.from_host.holds(order.setting)
            if prepared.model.access != order.access or not holds:
                # Its files stay, as runs may be using them.
                store.save(order.text_bytes, _probed(prepared.model, order, store))
            return Answer(sha256, stamp=before)
        folder = store.unpacked(sha256, order.text_bytes)
        store.record(sha256, order.text_bytes).unlink(missing_ok=True)
        shutil.rmtree(folder, ignore_errors=True)
        try:
            prepared = _probed(unpack(copy, folder, order.text_bytes, order.wine), order, store)
        except ConvoyError as error:
            problem = str(error).replace(str(copy), copy.name).removeprefix(f"{copy.name}: ")
            build = sha256 if archive.is_whole(copy) else ""  # a part of a file could be of any build
            return Answer(build, problem, is_passing=_may_pass(error), reason=_reason(error.__cause__))
        copy.replace(store.fmu(sha256))
        stock = replace(prepared.model.stock, archive=str(store.fmu(sha256)))
        store.save(order.text_bytes, replace(prepared, model=replace(prepared.model, stock=stock)))
    return Answer(sha256, stamp=before)


def _probed(model: Model, order: Order, store: ModelStore) -> Prepared:
    model = with_access(model, order.access)
    found = probe(model, order.hang_timeout_s, order.seats)
    if (differing := set(found.differing)) and not found.missed_server:  # its owner may hide those
        others = tuple(each for each in model.outputs if each.name not in differing)
        rest = probe(replace(model, outputs=others), order.hang_timeout_s, order.seats)
        names = found.differing if rest.repeatable else ()
        found = replace(rest, repeatable=False, differing=names, purity_problem=found.purity_problem)
    if found.missed_server:
        # It may go on with other results, as in a mode for demonstrations.
        raise Refused(confinement.missed_server_advice(model.name, found.missed_server))
    try:  # again, as the host's libraries may have changed
        if not model.binary.is_for_windows:
            symbols.check(Path(model.folder), Path(model.folder, model.binary.path))
    except ValueError as error:
        raise Refused(str(error)) from None
    stands_on = host_libraries.find(model, store.platform, order.setting, found.conduct)
    model, facts = (
        replace(model, is_contained=not found.images_problem, is_pure=not found.purity_problem),
        asdict(found),
    )
    del facts["conduct"], facts["missed_server"]
    return Prepared(model, store.platform, store.installed_ns, stands_on, **facts)


def _reason(error: BaseException | None) -> int:
    if isinstance(error, unoffered.Unfit):
        return error.reason
    return unoffered.UNUSABLE if isinstance(error, ValueError) else unoffered.OTHER


def _may_pass(error: BaseException | None) -> bool:
    while error and not (isinstance(error, OSError) and error.errno in _OF_THE_MACHINE):
        error = error.__cause__
    return error is not None


def main() -> None:
    os.nice(_NICENESS)
    answers = os.fdopen(os.dup(1), "wb", buffering=0)
    os.dup2(2, 1)  # whatever a compiler or a model prints is not an answer
    for line in sys.stdin.buffer:
        order = msgspec.json.decode(line, type=Order)
        try:
            answer = prepare(order)
        except Refused as error:
            answer = Answer(problem=str(error))
        except OSError as error:
            answer = Answer(problem=f"it cannot be read or unpacked: {error}", is_passing=_may_pass(error))
        answers.write(msgspec.json.encode(answer) + b"\n")


if __name__ == "__main__":
    main()
