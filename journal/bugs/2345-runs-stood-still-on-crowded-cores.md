# 2345: Runs that no fault touched stood still

**Open.** Found by a review of 7361b0ec's documents and journal, as K47. "Others go on" broke in [the records](../promise-list.md) `campaign` 170034 and 170100, `io` 140011 and `write-off` 154001.

**Cause.** Not traced. Each shared its cores with much other work, which is likely to be the cause but was not proved.

**Test.** None. Records on cores of their own have not repeated it.
