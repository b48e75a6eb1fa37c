# 111: any fault started all of a run's models again

**How it showed.** Found by the directed tests of 0.4.0. A model that takes 12 s to start was started again when the master died, and again when another supplier's
host did. Beside a host that was cut off every 12 s it never got going.

**Cause.** Nothing was saved before row 0, so the opening's one answer to any mishap was to start over.

**Fix.** The places are saved as the models start. The master keeps each round's questions, so a lost copy's successor catches up alone. A host
keeps its copy's answers (`host/transcript.py`) until the exchange is saved, so a new master or a mended link asks again and is answered from memory.

The chaos rule "others go on" now excuses a model's own starting time, for its own run: once before row 0, once for the second computation, and
once for each fault that may have cost it a copy (`checker/slow_starts.py`).

**What failed.** At first a host compared only the treatments. A new master could then take a control, which has default
parameters, for the group itself, as reading and the simulator's seeds 10, 66 and 10017 showed. The host now compares the whole group.

**Cost.** One more record in each run's log. A run that is starting keeps its other places while one supplier is out.

**Test.** `tests/master/test_opening.py` and `tests/promises/test_checker_progress.py`.
Two chaos records of `production` (seeds 170607 and 7106, 10 scenarios, 75 faults, 0.7 million rows) then broke no rule.
