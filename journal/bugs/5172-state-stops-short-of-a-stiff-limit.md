# 5172: A slow state stops short of a very stiff limit (open in the last five bits)

**Found** by the tester of the solver's fixes. 0.7.0 does the same.

**How it showed.** A tank with `x' = 1e-4 - 1e9 * max(x - 1, 0)` stopped 2e-7 below its rim, and showed no overflow for 50 s. With 1e7, the overflow was 1.8 s late.

**Cause.** Within a nudge of the limit, the nudge crosses the kink, so the Jacobian is stiff where the model is not. The state then misses less than the tolerance in each substep, so no test fails.

**What failed.** Two changes of the nudge, on 36 tanks. Turning a held state's nudge away from the kink left 9 of them dry, and shortening it 64-fold 6, against 15 before. Both made a level that rests on a stiff limit too costly. No length suits every model.

A third try shortened the nudges of a held state and its neighbours, again and again, until it moved. That left 19 of 64 tanks dry. With a true Jacobian the state arrives as if nothing were there, and then bounces on the limit by less than the tolerance. The patch is `experiments/finer-nudges.patch`.

**Fix.** `holds.c` gives a held state its substep by the implicit Euler rule, solved by halving, which needs no Jacobian. It moves a state by no more than the tolerance, and [takes that back](5884-a-check-valve-gave-wrong-levels.md) from the states that had got it.
Of 64 tanks (stiffness 1e3 to 1e10, inflow 1e-3 to 1e-6, two steps), 58 overflow within 4e-7 of the right level, and 49 of those in the right step.

**What is left.** The other six would pass their rim by 1e-15 of their level or less. Their slope is then no larger than the rounding noise of a state that truly rests on such a limit. To search for those too would cost every resting stiff state two more evaluations in each substep.

**Cost.** Three evaluations in a substep while a state is within a nudge of the limit, and up to 65 once as it arrives.

**Test.** `test_a_tank_that_fills_slowly_overflows_on_time`, which is expected to fail for the stiffest.
