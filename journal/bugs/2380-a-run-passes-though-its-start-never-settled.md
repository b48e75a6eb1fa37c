# 2380: A run passes though its start never settled

**Found by** a review of 7361b0ec, by reading.

**How it showed.** A run whose initial values never settled was `passed`. Only a note in its status told of it.

**Cause.** The verdict did not look at the start.

**Fix.** Such a run's checks prove nothing, so it is `not judged` unless it broke a limit. Its note is the mark, as stored end records have that too. `tune` refuses a tuning that changes whether a start settles.
Failing the run would take away rows that are well defined. A run without checks claims only to have finished, and stays so.
A model's Warning still lets a run pass: unlike this, it is in every report.

**Cost.** A loop that only nears its values in the rounds allowed needs first guesses to pass. Three runs each of the examples `night`, `hard` and `production` all settle.

**Test.** `test_only_a_finished_run_whose_checks_saw_their_rows_passes`.
