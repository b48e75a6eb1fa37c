"""`ring` and `chain`: 16 trivial units of 16 suppliers, so that only the coupling takes time."""

from convoy.examples.layout import FULL_STEPS, Connection, Dice, Example, Scenario, Supplier, Unit

UNITS = 16
ROUND_TRIP_MS = 60


def ring(runs: int, seed: int) -> Example:
    return _lags("ring", "a one-step loop", runs, seed, first_fed=0, steps=1000)


def chain(runs: int, seed: int) -> Example:
    return _lags("chain", "feed-forward only", runs, seed, first_fed=1, steps=FULL_STEPS)


def _lags(name: str, shape: str, runs: int, seed: int, first_fed: int, steps: int) -> Example:
    suppliers = [f"maker{i:02}" for i in range(UNITS)]
    scenarios = []
    for run in range(runs):
        dice = Dice.for_run(seed, run)
        units = {
            f"lag{i:02}": Unit(supplier, f"lag{2 + i % 2}", {"x0": dice.between(i + 2, i + 3)})
            for i, supplier in enumerate(suppliers)
        }
        connections = [
            Connection(f"lag{(i - 1) % UNITS:02}.x", f"lag{i:02}.u") for i in range(first_fed, UNITS)
        ]
        scenarios.append(Scenario(f"{name}: {UNITS} lags of {UNITS} suppliers, {shape}", units, connections))
    return Example(name, dict.fromkeys(suppliers, Supplier(2, ROUND_TRIP_MS)), scenarios, steps)
