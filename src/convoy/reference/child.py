"""The process that computes one scenario for `process`. It is told and answers in its scratch folder."""

import os
import signal
import sys
from pathlib import Path

import msgspec

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run.unit_process import Household
from convoy.fmi.sandbox import child_programs, isolate
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.init_search import Search

ORDER_FILE, ERROR_FILE, PROGRESS_FOLDER = "order", "error", "progress"
SEARCH_FILE, STOP_FILE, WARNINGS_FILE = "search", "stop", "warnings"
AGAIN_FILE = "again"  # the next attempt at initialising needs new processes


def _compute(scratch: Path) -> None:
    pipe = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    plan, models, search, last_counted_step = msgspec.msgpack.decode(
        (scratch / ORDER_FILE).read_bytes(), type=tuple[Plan, dict[str, Model], Search, int]
    )
    isolate.dedicate_process()
    household = Household()
    household.settle(scratch, [models[unit.sha256] for _, unit in plan.unit_specs()])
    from convoy.reference.plain_loop import Attempts, run  # only now, as numpy starts threads

    def note_attempt(state: object) -> None:
        is_first = not (scratch / SEARCH_FILE).exists()
        (scratch / SEARCH_FILE).write_bytes(msgspec.msgpack.encode(state))
        if household.pids and not is_first:
            (scratch / AGAIN_FILE).touch()
            sys.exit()

    attempts, has_stepped = Attempts(plan, search, note_attempt), False
    attempts.last_counted_step = last_counted_step
    with pipe:
        try:
            for rows in run(plan, models, scratch / PROGRESS_FOLDER, scratch, attempts, household.alone):
                if has_stepped and (missed := household.missed_server(0)):
                    options = "This command takes them as --forward, --shared-path and --network"
                    raise ConvoyError(f"{missed.unit} failed, as {missed.detail}. {options}")
                has_stepped = True  # row 0 comes alone, perhaps before a model's own solver is up
                if attempts.lookout.stop:  # now, as a model may block while it is closed
                    (scratch / STOP_FILE).write_bytes(msgspec.msgpack.encode(attempts.lookout.stop))
                if attempts.warnings:  # before their rows, after which the parent may end this process
                    (draft := scratch / "draft").write_bytes(msgspec.msgpack.encode(attempts.warnings))
                    draft.replace(scratch / WARNINGS_FILE)
                pipe.write(rows)
                pipe.flush()
        except ConvoyError as error:
            (scratch / ERROR_FILE).write_text(str(error), errors="backslashreplace")


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.chdir(scratch := Path(sys.argv[1]))
    child_programs.join(family := child_programs.family_of(scratch))
    try:
        _compute(scratch)
    finally:
        child_programs.end(family)  # its parent would too, but may be gone


if __name__ == "__main__":
    main()
