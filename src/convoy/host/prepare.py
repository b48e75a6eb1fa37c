"""The process that hashes, unpacks and probes FMUs, so that the agent never loads one, nor FMPy.

It reads one Order a line, and writes one Answer a line.
"""

import fcntl
import hashlib
import os
import shutil
import sys
import tempfile
from pathlib import Path

import msgspec
from msgspec.structs import replace

from convoy.errors import ConvoyError
from convoy.fmi import pristine
from convoy.fmi.describe import unpack
from convoy.fmi.platform import platform_id
from convoy.fmi.qualify import probe
from convoy.host.shelf import Answer, Order, Prepared, Shelf

_NICENESS = 10


def prepare(order: Order) -> Answer:
    shelf = Shelf(Path(order.shelf), platform_id())
    shelf.installed_ns = order.installed_ns  # the agent's, should Convoy be upgraded under it
    with tempfile.TemporaryDirectory(prefix="copy-", dir=shelf.folder) as scratch:
        # What is hashed and unpacked is a copy, which nobody can change in between.
        copy = Path(scratch) / Path(order.fmu).name
        shutil.copyfile(order.fmu, copy)
        with copy.open("rb") as file:
            sha256 = hashlib.file_digest(file, "sha256").hexdigest()
        if (prepared := shelf.load(sha256, order.text_bytes)) and shelf.mend(prepared):
            return Answer(sha256)
        folder = shelf.unpacked(sha256, order.text_bytes)
        shutil.rmtree(folder, ignore_errors=True)
        folder.parent.mkdir(exist_ok=True)
        try:
            model = unpack(copy, folder, order.text_bytes)
            found = probe(model)
            for written in pristine.damaged(model):  # by the probed instances
                pristine.mend(model, written)
        except ConvoyError as error:
            return Answer(problem=str(error).replace(str(copy), copy.name).removeprefix(f"{copy.name}: "))
        copy.replace(shelf.fmu(sha256))
    model = replace(model, stock=replace(model.stock, archive=str(shelf.fmu(sha256))))
    shelf.save(
        order.text_bytes, Prepared(model, shelf.platform, shelf.installed_ns, **msgspec.structs.asdict(found))
    )
    return Answer(sha256)


def main() -> None:
    os.nice(_NICENESS)
    answers = os.fdopen(os.dup(1), "wb", buffering=0)
    os.dup2(2, 1)  # whatever a compiler or a model prints is not an answer
    for line in sys.stdin.buffer:
        order = msgspec.json.decode(line, type=Order)
        try:
            with (Path(order.shelf) / "lock").open(
                "w"
            ) as lock:  # against the helper of an agent that was killed
                fcntl.flock(lock, fcntl.LOCK_EX)
                answer = prepare(order)
        except OSError as error:
            answer = Answer(problem=f"it cannot be read or unpacked: {error}")
        answers.write(msgspec.json.encode(answer) + b"\n")


if __name__ == "__main__":
    main()
