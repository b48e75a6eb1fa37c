# 221: `import --offline` lost a unit that only a connector stated

**How it showed.** 300 K reached a connector in degC as 300, and 20 on a connector in degC ran as 20 K. Found by a
tester (a model) of the readers.

**Cause.** The scenario kept nothing of the connector's unit, and a submission knows only the models'.

**Fix.** A connection with a unit at one end only gets `convert = true`, and a value keeps its connector's unit if that
is a usual one.

That left the connections with a unit at both ends. With one unit they stayed plain, and with two the conversion was
frozen as a `factor`, which switches the submission's check off: 10 m/s reached a model in m/s as 36 (found by a tester,
a model, of the clients). Such a connection now states `from_unit` and `to_unit`, with their definitions where the names
do not tell them. `scenario/connectors.py` uses them where a model declares no unit, and refuses a factor that the
models' units would change. The plan keeps them for a rerun. A value on a connector in `1` is refused for a model in `%`.

Of 3,250 small systems, with every combination of four units on two connectors and two models, 270 gave another number
offline than with the models. Now none does.

**Cost.** If a model declares no unit for a value, or for the bare end of a connection, the submission is refused, and
the import must be repeated without `--offline`. That now holds for an `Integer` value on a connector with a unit too,
which is all that the 3,250 show as newly refused offline where it was right.

**Test.** `test_offline_a_connectors_unit_is_not_lost` in `tests/scenario/ssp/test_ssp.py`, and in
`tests/scenario/read/tables/test_everyday_files.py` by this bug's number.
