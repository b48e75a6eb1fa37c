# 3228: An audit confirmed an error that it shared

**Who found it.** A tester (a model) of the core.

**How it showed.** As in 3221, but the model reported an error, and its host died in between. The run failed.

**Cause.** An error was believed at once if a restored copy had failed there already. But the audit was the old second copy, and had met the same outage.

**Fix.** The rule of [3221](3221-a-stand-in-confirmed-a-crash.md).

**Cost.** One more replay.

**Test.** `test_copies_that_met_one_outage_do_not_confirm_each_other`.
