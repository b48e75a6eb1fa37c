"""Toy scenarios that are coupled within a band, and what one undisturbed computation makes of them."""

import struct
from contextlib import suppress

from msgspec.structs import replace
from support import toys

from convoy.checker.bands import Band, in_loops_across_suppliers
from convoy.fmi.run.group import ModelError
from convoy.reference.pilots import accepted_spans
from convoy.scenario.model.definition import Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.semantics.initialisation import Gaps

NOMINAL = 0.5


def with_floats(plain):
    """The interface of a toy that has a `gain`. One supplier's counts as large, and so sits rounds out."""
    return replace(
        plain,
        is_large=plain.supplier == "cedar",
        inputs=(*plain.inputs, Variable("p", start=0.0), Variable("q", start=0.0)),
        outputs=(*plain.outputs, Variable("y", nominal=NOMINAL)),
        parameters=(*plain.parameters, Variable("gain", "Int64", start=0)),
    )


def smoothed(random, scenario, span_steps=None):
    """Most wires between units get a floating-point one beside them, or in their place."""
    wires, free = [], {name: ["q", "p"] for name in scenario.units}
    for wire in scenario.connections:
        (producer, _), (consumer, _) = wire.source.split("."), wire.target.split(".")
        if producer in free and free[consumer] and random.random() < 0.9:
            target = f"{consumer}.{free[consumer].pop()}"
            wires.append(Wire(f"{producer}.y", target, wire.delay_steps, wire.sample_steps))
            if random.random() < 0.7:
                continue
        wires.append(wire)
    units = {
        name: replace(unit, parameters=unit.parameters | {"gain": random.choice([2, 10, 40])})
        for name, unit in scenario.units.items()
    }
    span_steps = span_steps or random.choice([7, 32, 50, 128, 4096])
    within = Within(random.choice([1e-8, 1e-5, 1e-2]), random.choice([0, 0.1]), span_steps)
    return replace(scenario, units=units, connections=tuple(wires), within=within)


def plan_of(scenario):
    suppliers = sorted({unit.model.split("/")[0] for unit in scenario.units.values()})
    return resolve(scenario, [with_floats(toys.for_mixing(toys.interface(each))) for each in suppliers])


class _Pilot(toys.ToyGroup):
    def advance(self, inputs, count, budget_s, what="step"):
        return super().advance(inputs, count, 1e3, what)

    def scout_window(self, window):
        self.begin_scouting(window)
        return self.scouted()


def accepted(scenario):
    """The value of each banded input, by UNIT.INPUT and step. Only the algorithm itself can tell which."""
    if not scenario.within or not (plan := plan_of(scenario)).coupled:
        return {}
    groups, readings = plan.groups[: plan.coupled.groups], []

    def packed(row):
        cells = [row[column.name] for column in sorted(plan.columns, key=lambda column: column.cell)]
        return struct.pack(f"<{plan.row_cells}q", *cells, *[0] * plan.banded_cells)

    rows = toys.lockstep(replace(scenario, stop_s=1.0), readings=readings)
    exchange = [(packed(reading), [Gaps()] * len(groups)) for reading in readings]
    found, pilots = {}, [_Pilot(group.spec, {}) for group in groups]
    with suppress(ModelError, toys.Crash):  # in step 1
        for span in accepted_spans(plan, pilots, exchange, [*map(packed, rows)]):
            for (group, cell), values in zip(plan.coupled.banded, span.inputs.view("i8").T, strict=True):
                (unit,) = groups[group].spec.units
                values = values[: len(span.signals) + (span.failing is not None and group <= span.failing)]
                for name in (feed.variable for feed in unit.feeds if feed.cell == cell and not feed.inside):
                    found |= {
                        (f"{unit.name}.{name}", k): int(x) for k, x in enumerate(values, span.first_step)
                    }
    return found


def outside_bands(scenario, given, rows):
    """The inputs and steps whose values are not allowed, by these rows and the checker's bands."""
    suppliers = {name: unit.model.split("/")[0] for name, unit in scenario.units.items()}
    ends = {wire: (wire.source.split(".")[0], wire.target.split(".")[0]) for wire in scenario.connections}
    loose, found = in_loops_across_suppliers(ends.values(), suppliers), []
    for wire in (wire for wire in ends if given and wire.source.endswith(".y")):
        band = Band(scenario.within.share, scenario.within.change_share, NOMINAL)
        for k in range(1, len(rows)):
            band.note(toys.as_float(rows[k - 1][wire.source]))
            if (wire.target, k) in given and k % toys.stride(scenario, wire.target) == 0:
                miss = toys.as_float(given[wire.target, k]) - toys.as_float(
                    toys.carried(scenario, wire, rows, k)
                )
                found += [(wire.target, k)] * (abs(miss) > band.width * (ends[wire] in loose))
    return found


def rows_of(scenario):
    """As `toys.lockstep` gives them."""
    rows = toys.lockstep(scenario, given := accepted(scenario))
    assert outside_bands(scenario, given, rows) == []
    return rows
