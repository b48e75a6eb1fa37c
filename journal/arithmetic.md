# Sums, expressions, MAT files and what `compare` adds

Two heat flows could not feed one plate without a model that only adds, and the energy drawn could not be a figure unless some model gave the power.
Times below are from one fleet on two cores of a busy machine: three suppliers with two hosts each at 20 ms, a ring of three small models, and 63 outputs.

## Sums

| Option | Why not, or why |
| --- | --- |
| A hidden unit that adds | It has a delay or a place of its own, and a column. A sum should have neither. |
| The master adds, as it rounds | Terms from inside the input's group never reach the master. Circuits, proofs and the solver of guesses would each need a second kind of cell. |
| **A connection for each term, added by the input's host** | The master sees only ordinary cells, so its exact core, circuits and replays did not change. The cost is that a supplier sees each term, and not just their sum. |

What follows from that:

- A resolution rounds the sum, so the master cannot round the terms. Guesses for a rounded sum must therefore match in every bit.
- A sum gets no band. A band for each term could add up to more than the input's own, and the terms may cancel.
- One `factor` or `offset` applies to each term, as "each after its own conversion" says. Lists were added, since a difference is the commonest sum.
- The rounds of initialisation count a sum as one connection. Counting terms would change the bits of a start that never settles.
- A scout's probe nudges the input as a whole, and reports the response once for each term. A pin for each term cannot work: all would measure the same cell.

180,000 steps took 13.5, 13.9 and 14.4 s with a sum in the loop, and 21.0, 19.6 and 19.8 s with a plain wire in its place. Those are different systems, so this shows only that scouts still work: about 310 and 220 steps a round trip.

**A wrong guess.** A new field with a default was thought to leave old encodings alone. It was `Wire`'s sixteenth, and msgspec sizes a struct's header by all its fields.
So the digests of stored batches changed, and their keys were refused. Only the test on 0.6.0's stored fleet showed it. The digest now encodes units and connections as dictionaries.

## Expressions

`ast.parse` reads the text, and a table of allowed nodes turns it into a tree. It has a key of its own, since a signal's name may hold any character.
There is no `exp` or `sin`: numpy's last bits for those depend on the CPU, and any broker may judge a run.

Units were the hard part. Plain numbers would make volts times milliamperes a silent error of 1,000. Keeping the first operand's unit has no answer for a product.
So all is converted to SI, and whatever a person could then misread is refused: a plain limit after any conversion, a plain number added to a measure, and degrees Celsius beside what may be a difference.

`minus` turns a NaN into an infinity, which would pass a `min`. Here a NaN stays one, through comparisons too, and is outside every limit.
A figure's limit counts only once the run has finished, as a mean may come back within it.

A first `report` of two expressions over 180,000 rows took 0.84 to 0.88 s, and of two plain signals 0.87 to 0.98 s. `check` of 100,000 cases took 31 s with a sum and expressions and 39 s without, once each, which is within the noise.

## Inputs

`results --inputs` used the reference's loop, which runs Python for each step of each wire that changes a value. It was the slowest of these features: 4.4 to 4.8 s with one sum, and 1.7 to 1.8 s with plain wires.
It now works on blocks, and takes 1.2 to 1.6 s and 1.3 s, where the result without inputs takes 1.1 to 1.3 s. A test compares the two ways on random systems.

A plan now holds its inputs' types, shapes and units, so that no interface is needed later.

## MAT files

Each signal is a plain variable. A struct for each unit reads better in MATLAB, but comes out of `loadmat` as nested arrays, and must be in memory whole. Version 7.3 needs HDF5, which `loadmat` does not read.

180,000 rows took 1.4 s, against 1.0 to 1.4 s for Parquet, 2.9 s for CSV and 3.6 s for MDF. A folder of 400 runs of 100 steps took 17 s, against 4 to 6 s for Parquet: scipy spends about 0.1 ms on each variable and each field of `names` and `units`.

## Interfaces in `compare`

It compares the interfaces that are on offer, so the old build must still be: by default for 48 hours. After that it says so, and still shows changed outputs, figures and verdicts.
Storing whole interfaces in plans would repeat thousands of defaults in each of 100,000 runs, and keep what a supplier has since withdrawn. Comparing two batches of 400 short runs, with their verdicts, took 2.2 to 2.5 s.
