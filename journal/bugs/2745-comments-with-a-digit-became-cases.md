# 2745: A comment that starts with a digit became a case

**How it showed.** `#20 degC cases`, `#TODO!` and `// cold` ran as cases with no settings. A label `#A12` in the first column was refused. Found by a tester (a model) of the fix of 2661.

**Cause.** That fix excused whatever began like a case's number or a formula's error, and looked at no other cell.

**Fix.** A row that sets nothing is refused if it starts with `#`, `//` or `%`, unless it is only a number such as `#2` or `#2a`. A `#` on every label of the first column is no mark.

**Cost.** A case with no settings cannot be named `#1 baseline`. A `#A12` on only some labels is still refused, as it may switch those cases off.

**Test.** In `tests/scenario/read/test_tight_comments.py`, by this bug's number.
