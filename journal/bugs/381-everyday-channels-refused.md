# 381: MDF channels that 0.4.0 read rightly were refused, with no way out

**How it showed.** A fan with 100 = `Full`, states in the unit `--`, and a channel in `1/min` whose conversion says
`rpm`. Found by a tester (a model) of the clients.

**Cause.** The fixes of 39, 213 and 291 refuse a name that may mean no value, and could only advise saving the file
again. Two units were compared by their spelling.

**Fix.** The refusal now says to list the name in `named_values`. More ways to say that there is no unit are known, and
two spellings of one unit agree.

**Cost.** `Full` among percentages stays refused until it is listed, as it has the form of `Out of range`.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
