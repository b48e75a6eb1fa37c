# 5884, 5885: A check valve gave wrong levels, and many rims gave no overflow

**Found** by the tester of the fix of [5172](5172-state-stops-short-of-a-stiff-limit.md).

**How it showed.** Two tanks with `q = 1e4 * max(a - b, 0)` should end at 1.1 each. They ended at 1.018 and 1.182 before that fix, and at 1.197 each after it. Of 100 tanks at stiff rims, one overflowed in 464 rows of 3,019, at 70 times the evaluations.

**Causes, and fixes.**

- The nudge of `a` opens the valve, and that of `b` shuts it. So the Jacobian held `a`, and gave its inflow to `b`. The probe finds a shut valve both there and far from there, so that Jacobian was kept for good.
  Now a stiff Jacobian that does not explain its own probe is worked out again, as often as half of all evaluations allow.
- Freeing `a` left `b` what it had been given. That is now taken back along the Jacobian's column, which keeps every linear sum. To damp it by the neighbour's own stiffness left an error of 1e-3.
- One doubtful state turned the nudges of all states the way that they move. A tank whose overflow was falling then had its nudge below the rim, lost its stiffness, and bounced. Now only a state's own doubt turns its nudge.

**Result.** Thirty valves (stiffness 10 to 1e9, five steps and inflows) are within 4e-6 of the closed form, but for the softest, whose true gap is larger. The 100 tanks overflow in 3,013 rows, with 88,638 evaluations for 5.4 million.

**Cost.** A stiff model at a kink, or with noisy slopes, can take twice the evaluations, and [an open valve far more](5960-the-second-fixes-at-limits.md).

**Tests.** `test_two_tanks_with_a_check_valve_rise_together`, `test_a_tank_at_its_rim_is_not_thrown_off_by_the_others`.
