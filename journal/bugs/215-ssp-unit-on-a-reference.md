# 215: the unit on a reference to a subsystem was dropped

**How it showed.** 10 m/s arrived as 10 at a connector in km/h, if the subsystem lay in its own file and stated no unit
there. Found by a tester (a model) of the readers.

**Cause.** The referring component was replaced by the system, with its connectors unread.

**Fix.** Its units fill in those that the system lacks. Two different units for one connector are refused.

**Cost.** None beyond that refusal.

**Test.** `test_a_unit_counts_on_the_component_that_refers_to_a_subsystem` in `tests/scenario/ssp/test_ssp.py`.
