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
