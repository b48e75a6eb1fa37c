# Reading spreadsheets' CSV files

## The problem

Drive cycles and case lists come from spreadsheets, whose separator, decimal mark and encoding depend on the
country. A misread number is worse than a refusal: the night runs, and its results are wrong.

## Decoding

`python bench/csv_decoding.py` makes 1,000 small sheets with headings such as `T [°C]`, a quarter each in UTF-8,
UTF-8 with a byte-order mark, UTF-16 and Windows-1252, and counts those that come back right.

| Decoder | Right |
| --- | --- |
| UTF-8 only | 509 |
| charset-normalizer, any encoding | 802 |
| charset-normalizer, held to the three encodings | 983 |
| **Beautiful Soup's UnicodeDammit: the mark, then UTF-8, then Windows-1252** | 1,000 |

The third was built first, on the guess that three candidates left nothing to get wrong. A test with `°C` and a
Unicode minus sign then failed: the library scores how much a text looks like language, a few lines of numbers
do not, and it took valid UTF-8 for Windows-1252. A fixed order has no such case. The sheets hold only these
encodings, so the table says nothing about others. A sheet in Shift JIS would get garbled headings, and be
refused for a missing column. The import costs 0.09 s, and only when a CSV file is read.

## The separator and the header

The scenario already says which headings to expect: the connected columns, or its own units' names. So the
reader tries each separator on the first 100 rows and takes the row that shows most of them. Title rows and
Excel's `sep=;` line then need no rule. `csv.Sniffer` was not tried: it judges by characters alone, and in
`0,5;1,5` both candidates are regular.

## The decimal mark

The mark is decided once for a file, from numbers that can be read only one way (`0,5`, `1.234,5`). If there are
none and some number can be read both ways (`1,234`), the file is refused with the option to set. The exception
is `1.234` in a comma-separated file. `80%` is refused because the input could want 0.8 or 80.

A case's cell travels both as a number and as typed, because only the model knows whether `007` is text.

## What went wrong

Sample files were saved again in about 60 ways each, as spreadsheets and people do, and read back.

- Rows starting with `#` were skipped as comments. That silently dropped a row whose time was `#DIV/0!`. A
  comment now needs a space after the `#`.
- A `Total` row under the cases became a run.
- A row of units replaced the units in the headings. The headings now win.

Reading the code showed one more: Python's `csv` module, by default, lets an unclosed quote swallow the rest of
the file. In an unconnected column of a held table, nothing else would have noticed. The reader is now strict.

Later readings of the code found two silent misreads that no saved-again sample had shown. The samples had the wrong
shape: their units stood in the headings, in brackets.

- `1.700 kg` in a sheet with decimal commas ran as 1.7 kg, since a cell with a unit bypassed the sheet's mark.
- A time column named `t/ms` or `Time ms` was read as seconds: only `_ms` and brackets counted. A table stretched a
  thousandfold still covers the run, so no other check objected. The heading's last word now gives the unit.

## Times

`3 * 0.3` is less than `0.9`, so a held value at 0.9 s would change one step late. Times within a millionth of a
step count as the same. Each row is computed from its own step number, so blocks cannot change a bit.

A linear table that ends before the run is refused unless it says `extend = true`: holding a drive cycle's last
speed for ten minutes is more likely a wrong file than a wish.

## Stray quotes

`"cold` in one row and `17"` in a later one are sound CSV: one cell that holds the rows between. No parser can tell that from a note of several lines, so `pyarrow.csv` would not help.
Three fixes (3342, 3460, 3550) scored how well the swallowed lines would fit the sheet's columns, in 105 lines, and a few ragged sheets still lost rows.

| Option | Result |
| --- | --- |
| Refuse every line break in a cell | Closes it, but refuses Excel's own notes and wrapped headings. |
| Allow one if the cell holds no separator | `b,"cold` above `17",3` still gives `b` the other row's value. |
| Allow one only if it is not the file's own end of a row | Chosen. Excel and Python's `csv` end rows with CR LF and wrap cells with LF. Typed quotes can only enclose real row ends. |

A heading may wrap in any way if it holds no separator, since it then hides no row with values. Within one line, a short row is refused if it would also fit without its quotes and its values would move.
The cost: a note of several lines in a file whose rows end in LF alone, as pandas writes on Linux, is refused. So is `b,"dry, warm",2` under five headings. The message names the line and the remedy.
A seeded test strews quotes over 4,500 ragged sheets, and none loses a row or moves a value.
