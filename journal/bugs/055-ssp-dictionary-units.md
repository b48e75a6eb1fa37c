# Signal dictionaries lost their units

**How it showed.** 36 km/h through a dictionary in m/s arrived as 36.
Found by the directed tests of 0.4.0.

**Cause.** Entries were never read, and a reference's connectors were replaced by the bare dictionary.

**Fix.** Entries are read, inline or from an `.ssb` file. A signal passes the writer's connector, the entry and the reader's
connector, each with its unit.

**Cost.** A dictionary whose file is missing is refused.

**Test.** `test_a_signal_takes_the_unit_that_its_dictionary_gives_it` in `tests/scenario/ssp/test_ssp.py`.
