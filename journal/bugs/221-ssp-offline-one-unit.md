# 221: `import --offline` lost a unit that only a connector stated

**How it showed.** 300 K reached a connector in degC as 300, and 20 on a connector in degC ran as 20 K. Found by a
tester (a model) of the readers.

**Cause.** The scenario kept nothing of the connector's unit, and a submission knows only the models'.

**Fix.** A connection with a unit at one end only gets `convert = true`, and a value keeps its connector's unit if that
is a usual one.

**Cost.** If such a model declares no unit, the submission is refused, and the import must be repeated without
`--offline`. Where both connectors state one unit, the connection stays plain, and only the models' units are compared.

**Test.** `test_offline_a_connectors_unit_is_not_lost` in `tests/scenario/test_ssp.py`.
