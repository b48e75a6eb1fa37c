# SSP values vanished

**How it showed.** `--parameters` lost to a system's connector, a misspelt mapping dropped its value, `--offline` added an offset
in the wrong unit, a connected input lost its start value, and an integer mapping skipped an enumeration's item.
Found by the directed tests of 0.4.0.

**Cause.** Each path took the first value that it met, or passed what it could not apply.

**Fix.** Values carry their binding's rank, and all on a way are weighed. Added files win. The standard's chapter on parameter
bindings lets the higher level win for one variable, and is silent on a higher binding against a connection, so that is refused. A
wired input's value is its first guess. A mapping applies to an item by name or number, or is refused. Offline, a value keeps its
last known unit, and a transformation in an unknown one is refused.

The first version refused 5 of the 24 systems in OMSimulator's and libcosim's test data that import offline. One has mapping
entries with an empty source, one repeats a name that nothing maps, and one has units only on its subsystems' connectors. Those
pass again; the last gets `convert = true`.

**Cost.** Two of the 24 still need their models on offer, or a unit on their connectors: they have a `LinearTransformation`, which
the standard applies after converting between units that only the models know.

**Test.** `test_an_extra_file_wins_wherever_it_meets_a_values_way` and those after it in `tests/scenario/ssp/test_ssp.py`.
