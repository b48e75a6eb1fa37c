"""Times how long a run stops saving when a host dies, with its disk, at step 150,000 of 180,000.

python -m bench images late      # a model of about 1 ms that has seats, keeps a log and cannot save its state
python -m bench images large     # it also has 50 MB that change at 8 random places a step; the vault is on S3
python -m bench images crowd     # the first again, beside 300 small instances on its host
python -m bench images open      # a model that has `exact_state` and no images; compare it with --replay

The supplier is 60 ms and 200 Mbit/s from the brokers, and from S3. Its second host starts just before the
first is killed, so no second copy can stand in. A pause lasts until status shows a saved step that the lost
copy had not taken. Every saved row is checked. `large` needs seaweedfs, as `recovery` does.
"""

import argparse
import shutil
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import tomli_w

from bench.recovery import POLL_S, s3_vault
from bench.support import add_hold, arguments, machine
from convoy import Client
from convoy.fleet.fleet import Fleet
from convoy.wire.messages.status import RunStatus

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support.lab import Lab, U, Y

WORK = "for (int i = 0; i < %d; i++) m->hidden = m->hidden * 0.999999 + 1e-6; R[2] += 1;"
LOG = 'if ((long)R[2] % 100 == 0) { FILE *f = fopen("log", "a"); fputs("step\\n", f); fclose(f); }'
FILL = "int *p = m->s.p = malloc(50 << 20); for (int i = 0; i < 50 << 18; i++) p[i] = rand();"
STIR = "for (int i = 0; i < 8; i++) ((int *)m->s.p)[rand() % (50 << 18)] ^= rand();"
SETTLE_S = 3.0  # until the brokers count the second host as steady


def _soon_step(status: RunStatus) -> float:
    """Where the run will be once the second host is ready."""
    return (status.saved_step or 0) + (SETTLE_S + 1.5) * (status.steps_per_s or 0)


def measure(lab: Lab, options: argparse.Namespace, settings: dict[str, object]) -> None:
    case, steps, small = options.case, options.steps, 300 * (options.case == "crowd")
    is_large, is_open = case == "large", case == "open"
    step = WORK % options.work + LOG * (not (is_open or options.pure)) + STIR * is_large
    gate = lab.gate(options.at) if options.hold else None
    lab.fmu("m", [U, Y] if gate else [Y], xml={"saves": is_open}, leave=FILL * is_large, step=step)
    lab.fmu("small", [U, Y], xml={"saves": False}, step="R[2] = R[1];")
    lab.fmu("echo", [U, Y], supplier="t", step="R[2] = R[1];")
    text = tomli_w.dumps(settings).replace("\n[", "\n[suppliers.SUPPLIER.")
    lab.up(2, 3, 60, text)
    nodes = Fleet(lab.dir)
    if not options.second:
        nodes.kill("s-2")
    units = {"a": "m", "b": "t/echo"} | {f"c{number}": "small" for number in range(small)}
    wires = [("a.y", f"{name}.u") for name in units if name != "a"]
    with Client(lab.dir / "profile.toml") as client:
        more = gate.unit("a.u") if gate else ""
        run = lab.submit(lab.scenario("run", units, wires, step=1, stop=steps, more=more))
        while not (gate.reached(client.run(run)) if gate else _soon_step(client.run(run)) >= options.at):
            time.sleep(4 * POLL_S)
        if not options.second:
            nodes.start("s-2")
        nodes.wait_ready("s-2")
        time.sleep(SETTLE_S)
        status, began_s = client.run(run), time.monotonic()
        nodes.kill(host := status.units["a"].host)
        shutil.rmtree(lab.dir / f"nodes/{host}/data", ignore_errors=True)
        if gate:
            gate.release()
        lost = {name for name, unit in status.units.items() if unit.host == host}
        cost_ms = 1e3 * (status.units["a"].step_cost_s or 0)
        print(f"{len(lost)} units die at step {status.saved_step}; the first takes {cost_ms:.2f} ms a step")
        while True:
            status = client.run(run)
            rebuilt = {each.unit: each for each in status.moves + status.recoveries}
            if "a" in rebuilt and (status.saved_step or 0) > rebuilt["a"].to_step:
                break
            if status.ended_at:
                raise SystemExit("the run ended too soon; give more --steps")
            time.sleep(POLL_S)
        from_0 = sum(each.from_step == 0 for each in status.recoveries)
        pause_s, span = time.monotonic() - began_s, f"{rebuilt['a'].from_step} to {rebuilt['a'].to_step}"
        print(f"saving again after {pause_s:.1f} s, by steps {span}; {from_0} units began at step 0")
        print(f"{len(status.recoveries)} units were rebuilt, and {len(status.moves)} moved")
        if not options.finish:
            time.sleep(SETTLE_S)
            client.cancel(run)
        (status,) = client.wait(run)
        table, rows = client.result(run, partial=True).table(), range((status.saved_step or 0) + 1)
        for name in units:
            assert table[f"{name}.y"].to_pylist() == [max(k - (name != "a"), 0) for k in rows]
        print(f"{status.state} {time.monotonic() - began_s:.1f} s after the death; every row is right")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("case", choices=["late", "large", "crowd", "open"])
    parser.add_argument("--steps", type=int, default=180_000)
    parser.add_argument("--at", type=int, default=150_000, help="about the step of the death")
    parser.add_argument("--work", type=int, default=400_000, help="multiplications in a step")
    parser.add_argument("--finish", action="store_true", help="wait for the second computation too")
    parser.add_argument("--pure", action="store_true", help="keep no log, so that images are pure")
    parser.add_argument("--second", action="store_true", help="have the second host there all along")
    parser.add_argument("--replay", action="store_true", help="take no snapshots of either kind")
    add_hold(parser)
    options = parser.parse_args()
    print(machine())
    is_open = options.case == "open"
    defaults = {"images": not (is_open or options.replay), "seats": 1000}
    settings = {"link_mbit_s": 200, "cores": 2, "exact_state": is_open and not options.replay}
    with ExitStack() as stack:
        settings |= stack.enter_context(s3_vault()) if options.case == "large" else {}
        lab = Lab(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.callback(lab.down)
        measure(lab, options, settings | {"defaults": defaults})
