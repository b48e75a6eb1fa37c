# Runs at commit 572dd92, where it is bench/scout_runs.py.
"""One vehicle on a real fleet, with scouts, checked against `convoy reference`, beside HELICS on a ring.

    python bench/scout_runs.py [--steps N] [--seed S] [--lockstep] CASE...    needs `pip install -e .[bench]`

A case is an example's name, with another model for the pack after a colon: driver, thermal:cells_fine.
`gainless` is a loop in which each unit repeats its input, so that no guess can converge.
HELICS is timed first, on 16 units at the same 60 ms. Its step takes a round trip whatever the loop is.
"""

import argparse

import helics_peer
from convoy.examples.layout import Example, Supplier
from convoy.examples.write import make
from support import machine, running

LOCKSTEP_STEPS = 300


def example_of(case: str, steps: int | None, seed: int) -> Example:
    if case == "gainless":
        example = make("exact", 1, steps, seed)
        example.suppliers = dict.fromkeys(example.suppliers, Supplier(2, 60))
        for unit, gain in zip(example.scenarios[0].units.values(), (1e6, -1e6), strict=True):
            unit.parameters |= {"decay": 1e6, "gain": gain * 1.001}
        return example
    name, _, cells = case.partition(":")
    example = make(name, 1, steps, seed)
    if cells:
        example.scenarios[0].units["pack"].model = cells
    return example


def measure(case: str, steps: int | None, seed: int, scouts: bool) -> float:
    example = example_of(case, steps, seed)
    with running(example) as fleet:
        batch = fleet.submit(scouts=scouts)
        fleet.check(batch)
    loops, steps = batch.runs[0]["loops"], example.steps
    print(
        f"{case}{'' if scouts else ' without scouts'}, seed {seed}:"
        f" {steps} steps in {batch.stepping_s:.1f} s,"
        f" {steps / batch.stepping_s:.1f} a second, bit-identical;"
        f" scout steps for each real one {[loop['scout_steps_per_step'] for loop in loops]},"
        f" scout CPU {sum(loop['scout_cpu_s'] for loop in loops) / steps * 1e6:.0f} µs"
        f" and {sum(loop['scout_bytes'] for loop in loops) / steps:.0f} bytes a step;"
        f" off: {[loop['scouts_off'] for loop in loops]}",
        flush=True,
    )
    return steps / batch.stepping_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--steps", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lockstep", action="store_true", help="also time a short run without scouts")
    options = parser.parse_args()
    print(machine(), flush=True)
    peer_step_s = helics_peer.run(make("ring", 1, LOCKSTEP_STEPS, options.seed)).seconds / LOCKSTEP_STEPS
    print(f"HELICS on a ring: {peer_step_s * 1000:.1f} ms a step", flush=True)
    for case in options.cases:
        pace = measure(case, options.steps, options.seed, scouts=True)
        print(f"  {pace * peer_step_s:.2f} times HELICS", flush=True)
        if options.lockstep:
            print(f"  {pace / measure(case, LOCKSTEP_STEPS, options.seed, scouts=False):.2f} times lockstep")


if __name__ == "__main__":
    main()
