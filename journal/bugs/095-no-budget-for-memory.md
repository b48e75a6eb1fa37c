# Nothing budgeted a broker's memory

**How it showed.** Found by the directed tests of 0.4.0, within the documented limits.

| Case | Largest broker before | After |
| --- | --- | --- |
| A chain of 200 units with 100 outputs each loses a host | over 5,992 MB | 280 MB |
| One unit with 6,000 inputs from a table runs ahead of a slow one | over 2,112 MB | 143 MB |
| Six runs with a delay of 500,000 steps, in their first 40 s | over 1,235 MB more | 140 MB more |
| 600 runs with an array of 20,000 values | all brokers silent; the batch was not confirmed | 1,927 MB |

**Cause.** Each replay held whole rows of the run, and unpacked every record of a read, however well they were compressed. The
credit to run ahead counted only outputs, and grew with the longest delay. Each run had its own 32 MiB, and a broker built every
run that it was the master of at once.

**Fix.** A replay holds only its group's cells, and reads a bounded amount at a time. Credit counts tables and inputs too, and a
broker's runs share 1 GiB of it. Each run's memory is estimated as it is resolved (`master/footprint.py`), and a broker builds
runs of up to 1.5 GiB together (`broker/room.py`). The others wait in their logs, and say so. Ended runs are
cyclic garbage, which is now collected once it comes to 512 MiB; without that the last case still passed 3 GB.

**Cost.** Wide runs and long delays may queue. With over 32 runs under way on a broker, each has less credit than before. The
budget is by estimate and not by measure, and a run larger than the budget still runs. Runs that earlier releases accepted count
as nothing.

**Test.** `tests/master/test_memory.py`, `tests/broker/runs/test_memory_budget.py`.

**Tried.** On paper: counting each run's whole credit against the budget, which would queue an ordinary night; and holding runs
back only when they ask for places, which leaves thousands of decoded plans in memory.
