# 363: A fraction for a constant ran as a percentage

**How it showed.** 0.8 under `constants.soc [-]` reached an input in `%` as 0.8 %. Found by a tester (a model) of the
clients.

**Cause.** The dash was kept only for parameters.

**Fix.** For a constant it counts like a unit in a title, so it is refused beside `%` and passes beside any other
quantity.

**Cost.** None known.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
