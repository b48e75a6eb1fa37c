# 368: MDF codes for no value were missed in their table

**How it showed.** `SNA` ran as 655.35 m/s where an MDF 3 file listed its codes downwards. A code outside the scaled
range was fed raw. A wholly invalid channel was fed, and a unit in a channel's comment was dropped. Found by a tester (a
model) of the clients.

**Cause.** The library searches unsorted bounds, and treats fractions otherwise from 100 samples on. A code with a blank
meaning was taken as its own number. The flag and the comment were not read.

**Fix.** `scenario/mdf_conversions.py` looks codes up itself, in all five kinds of table. A blank code is refused where
others are scaled. The flag refuses the channel, and its comment counts like a title.

**Cost.** A channel with no unit whose comment names another one than its input's needs a `factor`.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
