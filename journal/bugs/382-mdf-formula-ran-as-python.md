# 382: A formula in an MDF file ran as Python

**How it showed.** Where sympy was installed, a channel with the formula `X*2+0*len(open('MARKER','a').name)` created that file on
`convoy check`, as the user. `pow(X,2)` was computed with sympy and refused without. Found by a tester (a model) of the readers.

**Cause.** asammdf hands a formula that numexpr refuses to `sympy.lambdify`, which executes it. It also converts times, axes and the parts
of bit fields unasked, and the channels of logged bus frames while it opens a file.

**Fix.** `mdf_formulas` parses the text with `ast`, and computes numbers, `X`, operators and listed functions with numpy. It takes the place of
the library's method on every formula of the file, and bus frames are not sorted on opening. On the way it showed that the library
applies only a linear conversion to MDF 3's times. The others are now applied too.

**Not taken.** Changing the library's module would change it for the user's own program. Checking only the connected channel leaves the times.

**Cost.** Functions that only sympy knew are refused, as is a formula of over 2,000 characters. `log` stays the natural logarithm.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
