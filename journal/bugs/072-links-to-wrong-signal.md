# Links plotted the wrong signal, or none

**How it showed.** "First difference" in an array plotted its first element. "Outside from" plotted nothing for an
array, an unkept table column or a unit called `front - left`. "Download this view" with no signal gave all.
Found by the directed tests of 0.4.0.

**Cause.** The page guessed signals from text that was written for people, and an empty list means every signal.

**Fix.** A difference names its element. A broken check's signals come from its resolved cells, and an array's element
from the row in which it broke. Table columns that checks read can be plotted. A view with no signal, or an unkept one,
is not downloaded, and the page says why.

**Cost.** One row is read for each broken check of an array.

**Test.** The last three tests in `tests/web/test_answers.py`, in a browser.
