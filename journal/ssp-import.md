# Importing SSP

## The problem

SSP describes a system together with its FMUs. Here the FMUs stay with their suppliers, so something must say
which offered model stands for each component, and SSP can say things that a scenario cannot.

## The choice

Import writes a scenario file, and nothing else in Convoy knows SSP. Running `.ssp` files directly was weighed on
paper and dropped: the mapping would need a file of its own anyway, sweeps and declared delays would have no
place, and nobody would see what was left out.

What would change the coupling is refused. What the standard lets an importer ignore, such as a value that fits
no variable, is listed in the file. The rules for precedence, direction and conversion come from the text of the
standard (modelica/ssp-standard, chapters 4 to 7). lxml parses the files because it gives line numbers.

## Real files

All 33 `.ssd` and `.ssp` files in the test data of OMSimulator and libcosim were imported offline, and the
results loaded as scenarios. 24 gave one, of up to 8 units and 47 connections. Eight were refused for holding no
component at all, and one, which is meant to be invalid, for a mapping entry with no target. SSP 2.0's arrays and new
types are tested only on files written for the tests.

Real files bind values to inputs, and to systems' connectors that lead to inputs. A scenario had no way to say
that, so it got `[constants]`.

## Running them beside other tools

That count flattered the importer: offline, it checks no type or unit, and runs nothing. `bench/ssp_peers.py` runs each
system on a fleet and in four other tools. Of 14 systems, the first pass got three refused, and the crane wrong in both its packagings.

| Found | Cause | Fix |
| --- | --- | --- |
| The crane ignored its parameters, without a word. libcosim gave `Act_Limits[1]` = 69, and Convoy 0. | 20-sim's `fmi2SetupExperiment` resets them, and Convoy set them before it. Every sweep over such a model gave one result. | Set them again after it. |
| Three aircraft systems were refused. | They wire an Integer to an Enumeration, which FMI 2.0 passes alike. The host's own check refused it too. | Allowed with `factor = 1`, which the importer writes. |
| Two of those were refused sooner. | A CAD export writes `unit="[m]"`, and defines `m`. | Brackets are dropped. |

The first was invisible to the FMPy loops in the tests, which had copied Convoy's order of calls. Three orders were tried on the
crane in a plain loop: before `SetupExperiment` (ignored), after it, and in initialisation mode (both within 2e-15 of libcosim
over 200 steps). Setting them only after it would be simplest, but would change models that read parameters there, and
a test FMU stored by 0.1.0 refuses it. So both are done, and the second may be refused.

OMSimulator's package on PyPI downloads its binary as it is built, so 2.1.3 was built from source. It needs its own annotation on
each system, which the benchmark adds to a copy. Its 12% on `embrace` did not shrink with a tenth of the step, which looked like
a wiring fault. libcosim, which couples as Convoy does, is within 1.1e-4 on the part that it can read, and the 12% stays.

## Elements of arrays

SSP 2.0 restricts a connection with `startIndices` and `endIndices`. Neither its text nor its schema says whether they count from
0 or from 1, and no public system that uses them was found. A guess would wire the neighbouring element without a word. So the system
must show it, by an index of 0 or one as large as its array, or else the user says it.

Scenarios got `cells[3]` for this, counted from 1 as checks and result columns already were. The master needed no change: it
had always wired cell by cell. FMI sets an array only as a whole, so the host keeps the whole in its staged row, fills it once with
the start values, and each feed overwrites its own part. Sending the start values from the broker as constants was the other way.
It would have put them in every input row, and could not have carried texts.

## The rules in full

| In SSP | In the scenario |
| --- | --- |
| Nested systems, inner `.ssd` and `.ssp` files, `#id` references | One flat list of units: `axle.motor` becomes `axle_motor`. |
| Connections through systems' connectors and signal dictionaries | One connection from the output to each input. The units of those connectors and entries count. |
| `startIndices`, `endIndices` | A connection or a value for that element, as in `pack.cells[3]`, counted from 1. |
| Unit conversions, `LinearTransformation`, `suppressUnitConversion` | `convert = true`, or one `factor` and `offset` for the whole path. |
| Parameter bindings, prefixes and mappings | `parameters`, in the model's unit. A later binding wins over an earlier one, and a higher level over a lower. |
| An integer output on an enumeration input, or the reverse | `factor = 1`. |
| Boolean, integer and enumeration mappings on connections | One `map` for the whole path. |
| A unit on the way to or from a model's difference (`relativeQuantity`) | Converted with no offset. |
| A value for an input | An entry of `[constants]`, wired to that input. A text or an array goes in `parameters`, and so does the first guess of a connected input. |
| A component's `StepSizeHint`, or else the step of the nearest subsystem that states one | The unit's `step`, also with `--step`. One that is no whole multiple of the system's, or does not divide the run, is refused. |
| The experiment's `startTime` | Each unit's `start`. The result still counts time from 0. |

Several transformations along one path become one, so the last bits can differ from a tool that applies them in
turn. The run follows [Convoy's loop](../docs/scenarios.md#what-a-scenario-means), whatever algorithm an annotation names.
OMSimulator passes values through models with direct feedthrough within a step, so expect
[other transients](../docs/performance.md#public-fmus) from it, unless you give those connections `delay = 0`.

These are left out, as the standard allows, and listed in the output and the file:

- values that fit no element, lead to no component, or that the supplier does not publish
- values that their mapping does not name, or that a connection overrules
- inputs that only the system's surroundings would feed

These are refused, naming the file and the line:

- a parameter that is computed by another component and is not tunable
- two values for one name in a set, or for one target or source in a mapping
- a mapping entry whose source is missing, where the set also has a value that no entry names
- a transformation of another type than its value, or mappings of different types along one connection
- a variable to which a higher or later binding gives one value, and a connection from a system's connector another
- a connector in another unit than its model's variable, where the value depends on which counts, as a value with no unit does
- a subsystem's connector with one unit in its own file, and another in the component that refers to it
- a matrix of another shape than its variable
- references that lead out of the package or folder

Hosts publish no constants, calculated parameters or clocks, so `check` refuses connections from those.

An XML file may take 32 MiB unpacked, and an inner package 1 GiB. Systems may nest 50 deep, and hold 500,000
elements, connectors, connections and values in all.

### Offline

With `--offline`, names and units come from the SSP files alone, and the submission checks them. If it finds a unit missing
or in doubt, import again without `--offline`.

- A value keeps its connector's unit, or else the last one on its way, as in `"-10.0 degC"`.
- A connection keeps its connectors' units as `from_unit` and `to_unit`.
- A transformation is refused if its connector lacks a unit that it needs, or if it is combined with a conversion that moves
  the zero. The variable may be a difference.
