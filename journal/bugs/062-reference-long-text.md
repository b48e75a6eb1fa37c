# 62: `reference` failed on long texts, and wrote no table of several runs

**How it showed.** A String of 280 bytes failed, though the fleet ran it. `-o night.csv` was refused for a sweep.
Found by the directed tests of 0.4.0.

**Cause.** It always gave texts 256 bytes, and it did not use the batch's table.

**Fix.** It knows no supplier's policy, so it finds the room that texts need by running, up to 65,536 bytes. Several runs go into one `.parquet` or `.csv` as in `results`, without those that fail.

**Cost.** A scenario with texts in its rows runs twice, and once more each time that the room grows. All its texts get the same room.

**Test.** `tests/cli/customer/test_meaning.py`.

**Set aside.** Always giving the most room. Eight texts would then pass the limit of a row.
