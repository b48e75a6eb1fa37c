# What a signal means, and plans of earlier releases

Units, items and aliases were turned into plain numbers as soon as one reader had seen them. So a connection, a check and a
rerun could each read the same signal differently. Now each question has one place that answers it, and a plan keeps what
was written beside the numbers.

| Question | Answered in `scenario/` |
| --- | --- |
| What does a model's unit mean? | `measures.defined` |
| What unit is a table's column in? | `table_columns` |
| Do two enumerations agree? | `enumerations` |
| Which value does a variable get? | `assignment` |
| Can two runs' settings share a column? | `settings.aligned` |

## Runs that were accepted under the old rules

The new rules refuse some scenarios, and give a loop that never settles more rounds, and so other bits.

| Option | For | Against |
| --- | --- | --- |
| Today's rules for every run | One rule. | A queued run would change its meaning at an upgrade, and `rerun` would give other bits or be refused, with no file left to mend. |
| Give each old connection `factor = 1` in a rerun | No new field. | `1 * x + 0` turns -0.0 into 0.0, and it does nothing for rounds or aliases. |
| **Plans carry an edition** | An old run and its rerun keep their bits. | A rerun repeats an old misreading, so it says that it does. The checker knows only today's rounds. |

Verdicts are not part of a plan, so stored runs are judged by today's rules.

## Runs from 0.4.0

A run from release 0.4.0 or earlier keeps that release's rules, in a plain `rerun` too. Its connections and parameters stay
as they were read then, and [item 2](../docs/scenarios.md#what-a-scenario-means) has one round for each unit. It stored values only as numbers. So
`--current-models` gives an enumeration or an array to another build only if the old one is still on offer, with the same
items and start values.

## Units and enumerations in full

| The two ends | Plain connection | `convert = true` |
| --- | --- | --- |
| One declares no unit | passes unchanged | refused |
| The same unit, however spelled | passes unchanged | passes unchanged |
| The same quantity in different units | refused | converted; a difference (`relativeQuantity`) gets no offset |
| Different quantities, or only one is a difference | refused | refused |
| Different names, and one has no definition, or one that contradicts its name | refused | refused |

`factor` and `offset` replace these checks, so `factor = 1` says that a connection is right as it is. Only
floating-point values are converted.

A unit means what its model's `BaseUnit` says, with three exceptions:

- If that or a display unit contradicts a name below, as `degC` with no offset does, nothing is converted to or from it.
- A missing radian is restored, so `Hz` is never `rad/s`.
- An empty `BaseUnit` defines only a ratio, such as `1`, `kg/kg` or `pu`.

Where nothing defines a unit, as in a CSV heading, these are known:
`1 - % s sec ms us µs min h Hz kHz 1/s m mm cm km m/s km/h kph mph m/s2 rad deg ° rad/s rpm
rev/min deg/s kg g kg/s g/s kg/h m3/s l/s l/min N kN J N.m Nm kJ Wh kWh W kW MW W/m2 Pa hPa mbar kPa bar MPa A
mA kA As Ah mAh V mV kV Ohm mOhm K degC °C degF °F day inch ft mi kt lb lbf psi`, and usual other spellings and prefixes such as `secs`, `km/hr` and `MWh`. Another letter case is accepted, as in `RPM`, except for single letters and
where `m` or `M` is a prefix.

An enumeration input must know every value of its output by the same name, letter case, spaces and `_` aside. With a `map`,
it must know the values that are not replaced, and only a name that it numbers otherwise is refused. `factor = 1` says that
the numbers mean the same, whatever their names. It is also needed between an Int32 and an enumeration.
