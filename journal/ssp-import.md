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
component at all, and one, which is meant to be invalid, for a mapping entry with no target. They were not run
against those tools, so this shows that real files are read, not that results agree. SSP 2.0's arrays and new
types are tested only on files written for the tests.

Real files bind values to inputs, and to systems' connectors that lead to inputs. A scenario had no way to say
that, so it got `[constants]`.
