# 3461: Ditto marks still swallowed a case

**How it showed.** A tester of the fixes put words after the first mark, or left out a row's empty last cell. Three of four cases ran.

**Cause.** The rule of 3342 wanted a bare opening mark and a full row's separators.

**Fix.** A cell over several lines is refused if it ends with the separator. It is also refused if it begins with a space, a separator or a line break, and has enough separators to reach its own column. A line break at the end is no sign, as true notes often have one.

**Cost.** True notes of those forms are refused too. Quotes that both touch their text, as in `"cold` and `17"`, cannot be told from a wrapped note, and are read as one.

**Test.** `tests/scenario/read/test_ditto_marks.py`.
