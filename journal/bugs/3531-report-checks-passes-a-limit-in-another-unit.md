# 3531: `report --checks` passed a run against a limit in another unit

**How it showed.** Found by a tester (a model) of recent fixes. An output with no unit, at 60 m/s, broke "50 m/s" and passed "180 km/h". `submit` refused the same file.

**Cause.** The rules of 3173 and 3440 were applied only on submitting.

**Fix.** A plan keeps the units that its sweep changed, also through a rerun. The rule of 3440 is now part of resolving any check or figure, so such a run is not judged. For 3173, a judgement by later checks names the units that outputs with none have met, and the client refuses a report in which they differ.

**Cost.** One more field in a stored plan, and one in a judgement. Runs that earlier releases stored do not know their vehicle's units, so only the second rule covers them.

**Test.** By this bug's number, in `tests/scenario/resolve/test_vehicle_units.py` and `tests/client/api/test_commands_on_nights.py`.
