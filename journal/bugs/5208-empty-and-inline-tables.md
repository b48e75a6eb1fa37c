# 5208: An empty list was ignored, and an inline table dropped keys

**Found** by a tester of scenarios and results.

**How it showed.** A variant's `events = []` kept the base's fault, and `parameters = {}` its parameters. `--set 'units.a.parameters={k=5}'` dropped the other parameters, where a variant keeps them.

**Cause.** An empty table or list made no change, and `--set` took a table as one value.

**Fix.** An empty list replaces the base's. A variant's empty table, or a table in `--set`, is refused if keeping and dropping the earlier keys would differ. TOML cannot tell `{}` from a header whose lines were commented out, so either guess would change some file's meaning.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number, and the [property test](../layers.md#the-test).
