# A supplier's replay

## The problem

A customer's error gives a supplier only a reference, and the audit log has the model's last words, with its logging off. To debug, the supplier needs the inputs.

## Where the inputs come from

| Option | Verdict |
| --- | --- |
| Each copy writes its inputs to the host's disk | Not built. Five inputs take 7 MB in a run of 180,000 steps, for every copy, and nearly none fails. A copy from an image lacks the early ones. |
| The command dials a broker | Not built. A host has one link to each broker, so it would cut off the agent. |
| **The agent asks a broker, which gathers them from the saved rows** | Runs pay nothing. It uses the code that feeds a recovery, and gives only the asking supplier's group. |

The command and the agent talk through files, as for `reopen`. A page has about 1 MiB, and a broker works on one at a time for each host.
The host checks the group against its audit entry, and its parameters against `paths` and `binaries`, as it trusts no broker.

## The CSV files

A group's input row is not what a model is given: conversions, events and connections inside the group come between. So each unit gets a second block loop, with its feeds and no model,
and a line is written from that before each step. It survives a crash, and no conversion is written twice.

## Measured

Once each, on two busy cores. A Windows model that crashed at step 3,000 did so again after 3.0 s, of which up to 2 s pass before the agent sees the question.
At step 150,000 it took 19 s, and 24.5 s with `--csv`, as each step passes through Python. `usage` took 0.2 s, and 6.3 s for a million entries.
Given the CSV file, FMPy ended an OpenModelica integrator's 200 steps within 1e-15 of the saved value, but not on the same bits.

## What is left

- A run that failed before row 0 has saved no inputs. Nor has a failed step whose inputs come from another group in the same step.
- Archived runs, and faults that only a runner shows, came later ([2425](bugs/2425-no-replay-of-an-archived-run.md)).
- A hang is left for the owner's debugger.
- `usage` gives a group's units equal shares of its CPU, which is measured for the group as a whole.
