# Counting a unit's warnings

## The problem

FMI's Warning means that a model goes on, though its results may be unsound. The loop treated it as OK, so a model that said
"results invalid" in five steps of ten gave a green run, and its words were deleted with its worker's folder.

A count is easy. One that faults cannot change is not: every step is taken at least twice, some by scouts on wrong guesses, some past a stop
or another unit's failure, and some by a copy that a dead master had fed.

## The options

They were weighed by reasoning. Only the last was built.

| Option | Why, or why not |
| --- | --- |
| A counter in a cell of each row | It would inherit every proof. But all rows and snapshots' names change for models that never warn, and a warning such as "this licence ends in 9 days" would fail a run for not repeating itself. |
| A worker's running total | It includes the steps that the worker took past a stop, which depend on timing. |
| The second computation's total | Failed, cancelled and running runs would have none. |
| A list of the steps, beside each block | A model that warns in every step would need Python for every step. |
| **A bit for each step, beside each block** | Nothing is sent or stored unless a unit warns. Python shifts and counts whole blocks. |

The master keeps the bits until their rows are released, and appends the new totals before those rows. The record names its own last step.
So a takeover between the two neither loses a step nor counts one again.

## Restored copies do not count

Many models warn once, and keep that in a static flag which no snapshot has. Restored, they warn again, though their rows are exact.
A restored copy's rows are released only once a replay from step 0 has given them too, so that replay's bits are taken, at no cost.

## What is left out

- Initialisation is no step, and its number of rounds depends on the wiring. A warning there sets the first step to 0, and adds nothing to the count.
- Copies' warnings are not compared. If a model's depend on its host, the count is that of whichever copy gave the rows.
- A host logs 8 texts a unit and copy. Texts that differ only in their numbers are one, or "limit reached at t = 0.01" would take all 8 in as many steps.
