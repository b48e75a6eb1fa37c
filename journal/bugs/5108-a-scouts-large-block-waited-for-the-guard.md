# 5108: A scout that took a large block waited for ever

**Who found it.** A tester of the core.

**How it showed.** A model asked for 4 TiB on a guessed input, and its coupled run stayed at step 1. Any block of 256 MiB or more did the same.

**Cause.** A watched runner sends such a mapping to its guard, as the answer depends on the host. A scout inherits that filter, but nobody answers it while it works. The fix of bug 5100 made this likelier, as such blocks are now mapped each time.

**Fix.** A scout marks its anonymous mappings as our own, so only its seal judges them. The real unit is watched as before.

**Cost.** None.

**Test.** `test_a_watched_runners_scout_gets_its_answer_for_a_large_block`.
