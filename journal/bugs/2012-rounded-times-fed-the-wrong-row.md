# 2012: Rounded times fed the wrong row

**How it showed.** A 100 Hz log with single-precision times fed a held signal from the row before at 916 of 2,000 steps. So did an hour of times that were summed in doubles. Found by a review of 7361b0ec with directed tests.

**Cause.** Sampling takes two times for one instant only within a millionth of a step. A single near 20 s is off by a hundred times that.

**Fix.** The readers of sheets, MAT and MDF files recover the times that were meant, once (`scenario/read/tables/meant_times.py`):

1. Times that repeat a running sum of singles become multiples of its period.
2. Singles become the shortest decimals that round to them, which are the doubles of the clean file.
3. Times within rounding of a clock's ticks move onto them. The clocks tried are the powers of ten and the column's own rate. The column must show that it was rounded: by being singles, by digits below a nanosecond, or by eight times that miss by different amounts.

Different times never merge, so `10` and `10.000001` stay a jump. A logger's jitter stays, as it is too large in the earliest rows.
The first version also moved exact clocks with odd periods, such as 27.1 µs, onto the nearest whole rate. Random clean tables showed that, and an exact clock now stays.

| Option | Why not |
| --- | --- |
| A wider tolerance in sampling | Stored runs would replay on other inputs, unless plans carried it, and older parties would misread that. |
| Moving times onto steps in the resolver | A shared table's numbers are stored as they were sent, so large tables would differ from small ones. |
| Asking the file for its type | A CSV export of singles has none. |
| One relative tolerance for all | It would move a typed 1000.0001. |

Sampling and plans are unchanged, so replays and plain reruns of stored runs give their saved rows.

**What remains.** Text with fewer than eight rounded times, printed with few digits, cannot be told from typed times, and is read as written. So are sums of singles with rows left out, and a table that code builds.

**Cost.** Such tables give other bits, also where only interpolation's last bits were affected.

**Test.** `tests/scenario/read/tables/test_meant_times.py`.
