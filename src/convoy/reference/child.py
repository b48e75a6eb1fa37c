"""The process that computes one scenario for `process`. It is told and answers in its scratch folder."""

import os
import signal
import sys
from pathlib import Path

import msgspec

from convoy.errors import ConvoyError
from convoy.fmi import confinement, isolate, offspring
from convoy.fmi.model import Model
from convoy.scenario.plan import Plan
from convoy.scenario.search import Search

ORDER_FILE, ERROR_FILE, PROGRESS_FOLDER = "order", "error", "progress"
SEARCH_FILE, STOP_FILE = "search", "stop"


def _compute(scratch: Path) -> None:
    pipe = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    plan, models, search = msgspec.msgpack.decode(
        (scratch / ORDER_FILE).read_bytes(), type=tuple[Plan, dict[str, Model], Search]
    )
    confinement.confine(scratch, models.values())
    from convoy.fmi.reference import Attempts, run  # only now, as numpy starts threads

    attempts = Attempts(
        plan, search, lambda each: (scratch / SEARCH_FILE).write_bytes(msgspec.msgpack.encode(each))
    )
    isolate.dedicate_process()
    with pipe:
        try:
            for rows in run(plan, models, scratch / PROGRESS_FOLDER, scratch, attempts):
                if attempts.lookout.stop:  # now, as a model may block while it is closed
                    (scratch / STOP_FILE).write_bytes(msgspec.msgpack.encode(attempts.lookout.stop))
                pipe.write(rows)
                pipe.flush()
        except ConvoyError as error:
            (scratch / ERROR_FILE).write_text(str(error), errors="backslashreplace")


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.chdir(scratch := Path(sys.argv[1]))
    offspring.join(family := offspring.family_of(scratch))
    try:
        _compute(scratch)
    finally:
        offspring.end(family)  # its parent would too, but may be gone


if __name__ == "__main__":
    main()
