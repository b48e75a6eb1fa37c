# 5400: A band shifted a gear that was not declared discrete (fixed)

**How it showed.** As [5063](5063-a-band-shifted-a-gear.md), but with a gear that both models call continuous. Found by a tester of the core, before any release had it.

**Cause.** The rounds kept, corrected and rounded guesses of any double.

**Fix.** A whole number must arrive as it is. The master and the checker each check that, and the checker now knows the rule of 5063 too.

**Cost.** See [the options](../narrower-bands.md).

**Test.** `test_a_gear_arrives_as_it_is_though_nothing_declares_it`.
