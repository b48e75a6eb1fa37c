# 375: More everyday ways to name a unit were dropped

**How it showed.** Under `Motor speed [1/min]`, speeds ran as rad/s. `Slope in %` ran as rad, and `FTP-75 mph` as m/s.
Found by a tester (a model) of the clients.

**Cause.** `1/min`, `min-1`, `Upm`, `Grad` and `Prozent` were not known in titles. A unit of another quantity never
counted, and neither did one after any number.

**Fix.** Those spellings are known. Where a title names the column, `%` is a doubt beside an angle, degrees beside a
ratio or kelvin, and turns a minute beside Hz. The number of a name, and `0-100` before `%`, hide no unit.

**Cost.** Such titles need the unit in the column's heading. A unit after any other range still does not count, since
`20-30 °C` is an ordinary remark.

**Open.** A title is free text, so one that names a unit in unknown words is passed over. `Angaben in Stundenkilometern`
has the structure of `Gemessen in Stuttgart`, and refusing every title would refuse ordinary files.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number. One shows what remains, and is expected to fail.
