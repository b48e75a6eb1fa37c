# A wide loop with scouts froze its master

**How it showed.** Two units that exchange 30,000 values each way froze brokers eight times, for up to 5 s, and the run went
through ten masters. Found by the directed tests of 0.4.0.

**Cause.** A round pushes each signal through the models of all others to find strengths and echoes, on the broker's one thread.
That, the table of allowed echoes and the matching of models to signals grow by the square of the loop's width.

**Fix.** A round's search for strengths and echoes stops after a fixed amount of work. A loop with more than 1,024 ways between
its groups gets no echoes. One with more than 8,192 connected inputs and outputs takes plain steps, and its status says why. None
of this can change a row.

**Cost.** Wider loops have no scouts. The run above took 52 s with them and its failovers, and takes 40 s without. A ring just
under the bound keeps them, and froze no broker.

**Test.** `test_a_loop_too_wide_for_a_quick_round_gets_no_scouts_and_says_so`. No test counts the work within the bound.

**Tried.** On paper, bounding the work alone. The solver's rings for 60,000 signals would still take 750 MB for a window of 17 steps.

**Tried again.** A ring of 25 units with 5,000 connections took 78 s for 3,000 steps at 20 ms, and one with 500 took 5.8 s. The wide one is over the bound, and lockstep's floor is 60 s.
With the bound lifted it took 38 s, once, with the same rows. But its master then worked for 29 s of those, about 26 ms a round, for which its other runs would wait. The bound stays.
