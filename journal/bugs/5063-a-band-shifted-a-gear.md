# 5063: A band shifted a gear (fixed)

**How it showed.** A gear that both models declare as a discrete Real arrived as 2.9988 for 3, in a coupled run. The gearbox was in the wrong gear in 1,142 of 3,000 steps. Found by a tester of the core, before any release had it.

**Cause.** Inputs got a band by their type alone.

**Fix.** A connection gets none if either end is declared discrete, or it feeds a parameter.

**Cost.** Such a signal may take more rounds to settle.

**Test.** `test_a_discrete_signal_gets_no_band`.
