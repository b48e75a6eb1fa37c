# 2531: Three benchmarks failed their smoke test

**Who found it.** CI.

**Cause and fix.** `archive` removed a folder that now holds the owner's mark, and renames it instead. The stand-in broker of `exchange` never answered an offer, so its host never got ready. It now does.
`morning` failed only by chance: it walked a live fleet's whole folder, in which hosts remove theirs. It now looks only into the brokers'. None of this is in the product, or costs anything.

**Test.** `bench/test_smoke.py`, unchanged.
