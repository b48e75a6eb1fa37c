# 5276: After `recover`, `last` and names could mean another batch

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** Of two overlapping submissions, the one that began first was accepted last. The recovery swapped them.

**Cause.** It sorted by `submitted_at`.

**Fix.** It sorts by `Directory.ranks`, which each archived index now holds too.

**Cost.** With no store, batches that 0.7.0 archived still go by their times.

**Test.** `test_batches_keep_their_order_whatever_the_clocks_said` in `tests/broker/recover/test_nothing_made_up.py`.
