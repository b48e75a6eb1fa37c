# 445: Milliseconds ran as seconds beside a local date

**How it showed.** `time` in ms beside `14.03.2024 10:00:00`, `3/14/2024 10:00:00 AM` or a column `epoch` ran 1,000 times too slowly. Found
by a tester (a model) of sheets and recordings.

**Cause.** The fix of 384 knew only ISO dates and bare clocks, epoch stamps only under some headings, and looked only at the first and last
rows.

**Fix.** A clock counts wherever it stands in a cell, an epoch stamp under any heading, and a column from its first to its last filled cell.
That first fix did not read the date, so it missed stamps without seconds, and logs of over a day.

`stamps.spans` now gives every length that a column can have: with the day, the month or the year first, with the date from the next column,
and `10:20` as hours or as minutes. Each has the slack of its own rounding: a second, a minute or a day. The table is refused if no length fits
its times as seconds, and one fits them in another unit. No order of a date's fields is chosen, and no stamp ever scales a value.

**Cost.** Such a table needs `time_unit`, and so does one whose stamps fit by chance (448). python-dateutil, which pandas already brought,
is now a dependency of our own. It takes 36 ms to import, so only a table with a plain `time` and such stamps does that.

**What stamps cannot show.** Where a clock was set during the log, as for summer time with no offset in the stamps, it fits no unit. That is
also how a simulator's wall clock looks, so the manual's rule holds: a plain `time` is in seconds.

**Rejected.** Comparing clocks modulo a day needs no dates, but 8 hours in ms are also a whole number of days plus 8 hours in seconds.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
