# 2902: `wait` stopped following a batch when one of its runs was deleted

**How it showed.** A lead from a tester of the answers, which the test below confirmed. A run was cancelled and deleted between two polls, and the wait ended while the others ran.

**Cause.** Each poll names the unended runs, and the broker refuses it whole if one is deleted.

**Fix.** The client drops that run, follows the others to their end, and raises the refusal only then.

**Cost.** None.

**Test.** `test_wait_follows_the_other_runs_to_their_end_if_one_is_deleted` in `tests/client/api/test_commands_on_nights.py`.

**Other options.** Leaving the run out in silence would let `submit --wait` exit with 0 though a run was cancelled or failed. Calling it cancelled would be a guess, as a deleted run's end is not kept.
