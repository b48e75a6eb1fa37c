# 5543: late rows of open models can keep a broker overloaded

**Open.** It is what is left of [5542](5542-tries-of-scouts-fed-on-their-own-load.md), and is shown only on the fake clock.

**Cause.** A loop with an open copy hands each row that comes over 0.5 s after the last to Python, which must note the wait. That recalls the loop, and lends it again. On an overloaded broker every row is late, so a step costs a review for each group.
Contained models in that trap made 150 steps a second where 1,220 were possible. No row is wrong.

**What it would take.** The circuit could list each member's long gaps, and hand them over at the next recall.

**Test.** `test_a_slow_loop_of_open_models_is_not_lent_again_for_each_row`, which is expected to fail.
