# 2491: Shifted singles still feed the row before

**How it shows.** Singles that were cut at 600 s, shifted to 0 and printed with `%f` are wrong at 960 of 2,000 steps. Cut at 100 s, they were wrong even in full. Found by a tester (a model) of the fix of 2321.

**Fixed in part.** Their grid was measured after they had been replaced by decimals. It is now measured before.

**Open.** Text has lost the grid, and such times look like a logger's jitter. Each rule that guesses here has bred another bug (2321, 2326, 2490).
Not tried yet: refusing a held column whose times keep falling just after steps, unless its table states a period.

**Test.** `test_shifted_singles_are_mended_wherever_they_were_cut`, of which one case is expected to fail.
