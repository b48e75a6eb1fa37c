# 5862: `host replay` stops short of a failure behind a delay of 0 (open)

**Found** by the tester of the supplier's side.

**How it shows.** A run fails at step 93, in a unit that another supplier feeds with `delay_steps = 0`. The replay says that the saved inputs end at step 92.

**Cause.** The failing step's row is never saved, and that input is in it. Coupled runs store their failing inputs, and exact ones do not.

**Fix.** None yet. **Test.** None yet.
