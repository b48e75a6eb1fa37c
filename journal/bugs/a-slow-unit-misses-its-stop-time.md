# A slow unit is not told the stop time that its first step needs

Found by reading, and then a test. No real exporter is known to need it.

**How it shows.** A model starts without a stop time, and reports an error in its first `doStep` for want of one. At the scenario's step it
[is told one](114-accepted-and-then-failed.md). With a longer step of its own, its run fails at that step.

**Cause.** Each attempt at starting ends with step 1, and such a unit first steps at step m.

**Fix.** The unit says `needs_stop = true`, and the error of a slow unit's first step names that line.

**Why not by trial.** To get there, every attempt would take m steps of the whole system in lockstep, and a treatment takes 19 attempts.
Telling all slow units the stop time would change the bits of models that use it.
