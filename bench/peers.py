"""Convoy beside HELICS, with 16 units at 60 ms, and Convoy alone on loops with declared delays.

    python -m bench peers [ring] [chain] [near] [delays] [delayed] [--seed S]

`ring`, `chain` and `near` need `pip install -e .[bench]`.
Convoy saves every row on three brokers, and every result is checked bit for bit against
`convoy reference`. Its times run from starting `convoy submit` to seeing the last row saved.
HELICS's leave out start-up, and it records nothing. The exit status is 1 if a target is missed.
"""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial

from bench.support import Batch, Fleet, arguments, machine, running
from convoy.examples.lags import ROUND_TRIP_MS
from convoy.examples.layout import Example
from convoy.examples.write import make

ROUND_TRIP_S = ROUND_TRIP_MS / 1000
DELAYS_STEPS = (10, 100, 1000)
DELAYED_ROUND_TRIPS = 500
NEAR_STEPS = 20_000

Verdicts = Iterator[tuple[str, bool]]  # each target with its figure, and whether it is met


def timed(label: str, fleet: Fleet, scouts: bool = True) -> Batch:
    batch = fleet.submit(scouts=scouts)
    fleet.check(batch.runs)
    steps = batch.runs[0]["steps"]
    print(
        f"  Convoy, {label}: {steps:,} steps in {batch.seconds:.2f} s, {batch.seconds * 1000 / steps:.4f} ms "
        f"a step ({batch.stepping_s:.2f} s once placed)\n    memory: {batch.memory.summary()}"
    )
    return batch


def helics_step_s(example: Example, fleet: Fleet, batch: Batch) -> float:
    """Times HELICS on the same scenario. It must end on the very values that Convoy saved."""
    from bench import helics_peer  # only here, as the other parts run without HELICS

    timing = helics_peer.run(example)
    result = fleet.result(batch.runs[0])
    if timing.final_values != {unit: result[f"{unit}.x"][-1].as_py() for unit in timing.final_values}:
        raise SystemExit("HELICS and Convoy end on different values")
    step_s = timing.seconds / example.steps
    print(f"  HELICS: {example.steps:,} steps in {timing.seconds:.2f} s, {step_s * 1000:.4f} ms a step")
    return step_s


def ring(seed: int) -> Verdicts:
    example = make("ring", seed=seed)
    with running(example) as fleet:
        plain = timed("--no-scouts", fleet, scouts=False)
        scouted = timed("with scouts", fleet)
        peer_s = helics_step_s(example, fleet, plain)
    print(f"  with scouts: {peer_s * example.steps / scouted.seconds:.1f} times as fast as HELICS")
    trips = plain.seconds / example.steps / ROUND_TRIP_S
    yield f"{trips:.3f} round trips a step without scouts; at most 1.05", trips <= 1.05


def chain(seed: int) -> Verdicts:
    example = make("chain", seed=seed)
    with running(example) as fleet:
        batch = timed("full length", fleet)
        ratio = helics_step_s(example, fleet, batch) * example.steps / batch.seconds
    yield f"{ratio:.1f} times as fast as HELICS; at least 4", ratio >= 4
    yield f"{batch.seconds:.2f} s from submit to saved; at most 10", batch.seconds <= 10


def near(seed: int) -> Verdicts:
    """HELICS alone, on the ring with no delay. Compare `lockstep ring --round-trip-ms 0`."""
    from bench import helics_peer

    example = make("ring", steps=NEAR_STEPS, seed=seed)
    example.suppliers = {name: replace(each, round_trip_ms=0) for name, each in example.suppliers.items()}
    seconds, _, cpu_s = helics_peer.run(example)
    print(
        f"  HELICS: {1e6 * seconds / NEAR_STEPS:.0f} us a step, with {1e6 * cpu_s / NEAR_STEPS:.0f} us of CPU"
    )
    yield from ()


def delays(seed: int) -> Verdicts:
    for delay_steps in DELAYS_STEPS:
        example = make("ring", steps=delay_steps * DELAYED_ROUND_TRIPS, seed=seed)
        for connection in example.scenarios[0].connections:
            connection.delay_steps = delay_steps
        with running(example) as fleet:
            batch = timed(f"ring with delay_steps = {delay_steps}, --no-scouts", fleet, scouts=False)
        share = DELAYED_ROUND_TRIPS * ROUND_TRIP_S / batch.seconds
        yield f"{share:.3f} d steps a round trip at d = {delay_steps}; at least 0.9 d", share >= 0.9


def delayed(seed: int, steps: int | None = None) -> Verdicts:
    """The example, which has no target."""
    with running(make("delayed", steps=steps, seed=seed)) as fleet:
        timed("the delayed example, --no-scouts", fleet, scouts=False)
        timed("the delayed example, with scouts", fleet)
    yield from ()


def main() -> None:
    benchmarks = {benchmark.__name__: benchmark for benchmark in (ring, chain, near, delays, delayed)}
    parser = arguments(__doc__)
    parser.add_argument("names", nargs="*", metavar="|".join(benchmarks), help="all, if none is named")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--delayed-steps", type=int, help="to shorten that example")
    options = parser.parse_args()
    benchmarks["delayed"] = partial(delayed, steps=options.delayed_steps)
    if unknown := set(options.names) - set(benchmarks):
        parser.error(f"there is no benchmark {min(unknown)}")
    print(machine())
    all_met = True
    for name in options.names or benchmarks:
        print(name, flush=True)
        for target, met in benchmarks[name](options.seed):
            print(f"  {'met' if met else 'MISSED'}: {target}", flush=True)
            all_met &= met
    raise SystemExit(not all_met)
