# 681. A virtual channel was miscounted in a large group

**How it showed.** In an MDF group of 900,000 records and 330 MB, a virtual channel's codes were not the records' indices. Found while fixing bug 680.

**Cause.** asammdf reads a large group in pieces, and divides each piece's first index by the size of a record once too often.

**Fix.** `mdf_records.read` counts the records itself. It costs nothing.

**Test.** `test_a_virtual_channel_counts_on_through_a_group_read_in_pieces` in `tests/scenario/read/tables/test_mdf_conversions.py`.
