# 3380: An unfinalised MDF file's padding was fed as records

**Who found it.** A tester (a model) of the fixes to readers and to `host replay`.

**How it showed.** 53 records of 2 bytes, with a virtual master, were read as 56. With `extend`, 47 of 100 steps got 0.

**Cause.** The last block's length is taken from where the next one begins, and blocks are padded to 8 bytes. Records that hold their times were refused, as time then goes back.

**Fix.** An unfinalised, uncounted file is refused if it has records of under 8 bytes with no times.

**Cost.** That includes such files that needed no padding.

**Test.** `test_a_blocks_padding_is_not_taken_for_records`.
