# 4043: A rerun was resolved by today's rules

**How it showed.** A batch with a connection from `1/min` to `Hz` could not be rerun after the fix of 3343, and the refusal asked for a change in a file that a rerun does not have.

**Cause.** A rerun sent what had been written, and the broker worked its numbers out again. Each new rule about units needed an exception for reruns, and this one had none.

**Fix.** A rerun sends the plan's own numbers: conversions, parameters and the limits of stops. What was written only travels along, for a later `--current-models`.

**Not chosen.** Submitting the stored plan itself. A broker trusts no plan from a client, and grouping, scouts and policy must follow what suppliers allow today. Reading it from the broker's own logs would still need those steps.

**Test.** `tests/scenario/resolve/test_stored_plans.py` replaces the rules for units, and the plan stays the same.
