# 375: More everyday ways to name a unit were dropped

**How it showed.** Under `Motor speed [1/min]`, speeds ran as rad/s. `Slope in %` ran as rad, and `FTP-75 mph` as m/s.
Found by a tester (a model) of the clients.

**Cause.** `1/min`, `min-1`, `Upm`, `Grad` and `Prozent` were not known in titles. A unit of another quantity never
counted, and neither did one after any number.

**Fix.** Those spellings are known. Where a title names the column, `%` is a doubt beside an angle, degrees beside a
ratio or kelvin, and turns a minute beside Hz. The number of a name, and `0-100` before `%`, hide no unit.

**Cost.** A title is free text, so this is still a list of words: one that names a unit in a way that is not known is
passed over. The unit in the heading is the sure way. Counting a unit after every range was not taken, since `20-30 °C`
is an ordinary remark.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
