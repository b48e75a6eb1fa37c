"""The process that computes one scenario for `process`. It is told and answers in its scratch folder."""

import os
import signal
import sys
from pathlib import Path

import msgspec

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.fmi.sandbox import child_programs, isolate
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.init_search import Search

ORDER_FILE, ERROR_FILE, PROGRESS_FOLDER = "order", "error", "progress"
SEARCH_FILE, STOP_FILE, WARNINGS_FILE = "search", "stop", "warnings"
AGAIN_FILE = "again"  # the scenario must begin again in new processes. It lists the units that are open
DIFFERING_FILE = "differing"  # with an error: the build that gave other rows in a runner than outside one


def _compute(scratch: Path) -> None:
    pipe = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    plan, models, search, open_units, differing_builds, last_counted_step, hang_s = msgspec.msgpack.decode(
        (scratch / ORDER_FILE).read_bytes(),
        type=tuple[Plan, dict[str, Model], Search, set[str], set[str], int, float],
    )
    isolate.dedicate_process()
    processes = UnitProcesses()
    processes.settle(scratch, [models[unit.sha256] for _, unit in plan.unit_specs()])
    # Only now, as numpy starts threads.
    from convoy.reference.in_runners import TurnedOutOpen, preferring_runners
    from convoy.reference.pilots import open_pilot
    from convoy.reference.plain_loop import Attempts, run
    from convoy.reference.second_computation import second_computation

    def begin_again() -> None:
        (scratch / AGAIN_FILE).write_bytes(msgspec.msgpack.encode(open_units))
        sys.exit()

    def note_attempt(state: object) -> None:
        is_first = not (scratch / SEARCH_FILE).exists()
        (scratch / SEARCH_FILE).write_bytes(msgspec.msgpack.encode(state))
        if processes.pids and not is_first:
            begin_again()

    attempts, has_stepped, given_bytes = Attempts(plan, search, note_attempt), False, 0
    attempts.last_counted_step, attempts.hang_timeout_s = last_counted_step, hang_s
    make = preferring_runners(plan, processes.alone, open_units, differing_builds)
    make_pilot = preferring_runners(plan, open_pilot, open_units, differing_builds)
    with pipe, second_computation(make) as second:
        try:
            for rows in run(
                plan, models, scratch / PROGRESS_FOLDER, scratch, attempts, second.make, make_pilot
            ):
                if has_stepped and (missed := processes.missed_server(0)):
                    options = "This command takes them as --forward, --absent, --shared-path and --network"
                    raise ConvoyError(f"{missed.unit} failed, as {missed.detail}. {options}")
                has_stepped = True  # row 0 comes alone, perhaps before a model's own solver is up
                if attempts.warnings:  # before their rows, after which the parent may end this process
                    (draft := scratch / "draft").write_bytes(msgspec.msgpack.encode(attempts.warnings))
                    draft.replace(scratch / WARNINGS_FILE)
                if difference := second.first_difference():
                    sound_bytes = difference.step * plan.row_cells * CELL_BYTES - given_bytes
                    if sound_bytes < len(rows):
                        pipe.write(rows[:sound_bytes])
                        if build := second.build_outside_runner(difference.unit):
                            (scratch / DIFFERING_FILE).write_text(build)
                        raise difference
                if attempts.stop_watcher.stop:  # now, as a model may block while it is closed
                    (scratch / STOP_FILE).write_bytes(msgspec.msgpack.encode(attempts.stop_watcher.stop))
                given_bytes += pipe.write(rows)
                pipe.flush()
        except TurnedOutOpen as found:
            open_units.update(found.args)
            begin_again()
        except ConvoyError as error:
            (scratch / ERROR_FILE).write_text(str(error), errors="backslashreplace")


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.chdir(scratch := Path(sys.argv[1]))
    child_programs.join(family := child_programs.family_of(scratch))
    try:
        _compute(scratch)
    finally:
        child_programs.end(family, folders=[scratch])  # its parent would too, but may be gone


if __name__ == "__main__":
    main()
