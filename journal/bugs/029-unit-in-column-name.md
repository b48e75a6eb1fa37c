# 29: a check ignored the unit in a column's name

**How it showed.** A pack at 6.85 °C passed a floor of 20 in a column `limit_degC`, which was subtracted from kelvins.
Found by the directed tests of 0.4.0.

**Cause.** Only connections read headings. A check saw a unit only if it stood in brackets, or if a connection without a factor had found it.

**Fix.** `scenario/table_columns.py` says what unit a column has, for connections, checks and `keep`, and plans keep the headings. A constant's or a channel's name counts where it holds a unit that fits. A column that shows no unit has that of the input which it feeds. Stored runs are judged again, by their columns' names.

**Cost.** A check on a heading with an unknown last word is refused, as a connection is. An old run with such a check is `not judged`.

**Test.** `tests/scenario/read/tables/test_column_units.py`.

**Set aside.** Converting whatever a connection would. A connection needs `convert = true`, and a check has no such consent, so `gap_min` beside a time would have become minutes in silence. Units that are also plain words are refused instead.
