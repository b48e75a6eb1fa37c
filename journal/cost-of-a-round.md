# What a round of scouts costs

**The problem.** [On 256 cores](where-the-time-goes.md) every party was busy in the `hard` night, and most of the CPU was not the models'.

## Real steps were two exchanges in five

For 1,000 steps, 20 `hard` runs on seven cores made 212 exchanges with scouts, and 156 with real units. Each group took its proven steps once a second, but each at a time of its own.
So the stage released rows many times a second, and its second copies, its readers and the log followed each time.

Now all groups go up to one step. A run that shares its broker, is pure and has had no trouble also waits longer: a tenth of that calm time, and 3 s at most, as loops in lockstep do.
Side by side on the same cores, a step took 941 µs for 1,080.
