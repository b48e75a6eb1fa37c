# 2069: Ordinary files were refused

Found by a review of 7361b0ec with directed tests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A MAT file with an unused string was unreadable. | SciPy's `whosmat`, which guards the size limit, fails at an object. | Each variable is listed alone, so the limit still covers those after it. |
| A sheet of cases refused `a.p[degC]`. | A unit had to follow a space, as names hold brackets. | A known unit needs none, except after `der`. |
| It refused a row of units or a comment, if cases had no names. | Both were found by the column of names. | Units may stand over numbers, and a comment in the first column. |
| A unit `---` was refused. | Only `-` meant a fraction. | Any run of dashes does. |

**Cost.** A parameter that is really called `k[A]` now needs a unit after it in a sheet's heading, such as ` [-]`.

**Test.** Under `tests/scenario/read`, by this bug's number.
