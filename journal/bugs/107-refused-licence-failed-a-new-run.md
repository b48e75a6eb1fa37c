# 107: a refused licence failed a new run

**How it showed.** Found by the directed tests of 0.4.0. A model asked for its licence in `EnterInitializationMode`, and the server was busy for 10 s. The run
failed at once. A refusal in `Instantiate` failed it after 10 minutes.

**Cause.** Only a failure to load could be a host's trouble, and only for so long.

**Fix.** Before a start fails its run, the same host starts the group's models as its probe once did (`starting/attempt.py`). If that
fails too, the run stalls with the reason for as long as it takes. After 20 s it gives up its other places, as they may hold licences.

**Cost.** A scenario that really cannot start takes about 20 starts to fail, not 3. Hosts probe their models again once.

**Test.** `tests/master/test_opening.py`, with a quarter of an hour of refusals, and `test_opening_fleet.py`.
