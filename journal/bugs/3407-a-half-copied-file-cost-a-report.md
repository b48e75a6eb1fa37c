# 3407: A half-copied file cost a run its report

**Who found it.** A review (by a model) of the fixes of bugs 3400 and 3401. A test on the fake clock confirmed it.

**How it showed.** A file was being copied back into the archive as its batch's rows expired. The run got an error in place of its figures, and the rows were deleted.

**Cause.** Any other bytes counted as lasting damage.

**Fix.** A file that begins as a ZIP, or with zeros, and lacks a ZIP's end counts as absent. So does an empty one.

**Cost.** A file that is cut short or zeroed for good keeps its batch's rows, like one that is gone (3400). Its bytes are those of a copy under way, so waiting is the only safe thing.

**Rejected.** Waiting for every damaged file brings bug 2065 back. Reading it twice misses a copy that has stalled.

**Left.** A copy that writes a file's end before its middle, under the final name, still looks like damage.

**Test.** `test_rows_that_are_being_copied_in_do_not_expire_without_their_figures`.
