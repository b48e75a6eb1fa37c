# Inputs state their meaning

## The problem

The readers guessed three things: a column's unit, from titles, notes, sheet names and name endings; whether an MDF code is a gap, from its name;
and where a table ends, from its headings. Of their 95 bugs, 25 came from earlier fixes, and each longer word list also refused sound files.
Ten bugs stayed open. Most entries end alike: the same bytes are also an ordinary file with another meaning. `temp1C` = 25 ran as 25 K, and
a code named "ungültig" as gear 7. Meanwhile nine of 37 public tables were refused for no good reason.

[Units in headings](units-in-headings.md) had weighed today's rule, and dropped it since it refuses `time,speed`. That was the wrong guess.
One line in a scenario is cheap beside a night that ran in the wrong unit.

## The rules

| Question | Rule | Weighed, and not taken |
| --- | --- | --- |
| A unit | It is stated in a documented form or in `units`, or else refused. | Longer word lists: they never end. A warning: nobody reads one at night. |
| Is `1` a unit of measure? | Yes, for a float. A column named as its input's unit states that, and `Mach` is a name for 1. | Exempting ratios. `pedal_pct` would feed 80 for 0.8, which 0.5.0 refused. |
| A named code | It is in `named_values` or `named_gaps`. | Keeping `SNA` and `not available` as known gaps: that is the start of the old list. |
| A table's edge | Columns without a heading part blocks. One block must hold all that is used, or `range` says which. | Always asking for a range beside a second block: it would refuse every note in the margin. |
| A check against an integer | The column is held. If a float reads it too, the check is refused. | Giving it the integer's type: a limit of 2.5 would be refused. Holding it for all: an input would change. |
| A swept `step` | Refused beside a delay or period above one step, also where a sweep's file replaces its base's. | Rescaling them: a delay may really be meant in steps. |

A check converts without being asked, so `units = "inputs"` would have changed the verdict on `limit_degC` beside a signal in K. `earlier_names`
refuses that, and judges stored runs as their release did. It is all that is left of reading names for columns' units.

**What failed.**

- Second times with no empty column before them were first found by their values alone: they start with the table's, and rise. That closed all of 294,
  and refused `t,a,s,speed`, where `s` is a distance. It was one more guess, and went. Such a sheet is one block, unless the column itself shows a time.
- Two columns without units could at first not be compared at all. A test of reports showed that to be an ordinary use.
- Adding `mW` made `[mw]` a milliwatt, where 0.5.0 had refused it. Where both prefixes exist, the letter case must now be exact.

**What was meant to go, and stayed.** A plain `time` is still held against other clocks in its sheet. Without that, a log in milliseconds
beside its stamps, which 0.5.0 refused, would run 1,000 times too slowly. A fast simulator's wall clock (448) has the same bytes, so it needs `time_unit = "s"`.
Likewise `Cycle time [ms],10` in a title (370). Neither check has exceptions now, so both refuse more than they did.

## Against release 0.5.0

Every scenario that 0.5.0's tests of the readers and the resolver load was copied with its files and models: 1,671 different ones with a table, a sweep or constants.
They were written to be awkward, so the shares say nothing about users' files. Compared were samples, rows, parameters, and the conversions of connections and checks.

| 0.5.0 | Now | As they are | With `units = "inputs"` |
| --- | --- | --- | --- |
| read | the same bits | 428 | 628 |
| read | other bits | **0** | **0** |
| read | refused | 479 | 279 |
| refused | refused | 760 | 569 |
| refused | read | 4 | 195 |

- Of the 4, two are sound: an unfinalised MDF file, and one factor under titles about the weather. In the others a title contradicts a statement, which now wins:
  `T0 in °F` above `pack.T0 [°C]`, and one factor for files titled km/h and mph.
- Of the 195, nearly all name another unit in a title, a note or a name, so the blanket declaration is false, and is believed. **That is the price of
  reading no titles.** In one, the title `time in ms` loses to the heading `time [s]`. Refusals offer the column's own line first.
- Of the 279, 121 want their codes declared, 63 a `time_unit`, 28 a unit to convert from, 25 a `range` and 22 a constant's unit. The 121 give the old samples once declared.

0.5.0's 1,009 plans of these encode to the same bytes again. 1,007 keep their checks' conversions and are rerun alike. Two compare an integer with an interpolated column, and that check is now refused.

## Pint or our table

Pint 0.25.3, against the 163 spellings of 0.5.0's table and 20 others from data sheets, chosen by a model.

| | Our table | Pint |
| --- | --- | --- |
| Old spellings with the same bits | 163 | 133 |
| With other last bits | 0 | 11, such as `ft`, `lb`, `l/min`, `psi` |
| Unknown | 0 | 14, such as `m/s2`, `Ohm`, `rev/min` |
| With another meaning | 0 | 5: `Nm` is a yarn count, `amps` attometres a second, `pct` a picocarat; `kmph`, `U/min` |
| Of the 20 others, known | 9, after adding prefixes | 16, two of them as yarn counts |
| CPU to import the command, in 5 runs | 0.08 to 0.09 s | 0.81 to 0.88 s, with its registry and no cache |
| The same for the resolver | 0.08 to 0.09 s | 0.77 to 0.98 s |

The table stays. Pint as a fallback would add `N/mm` and `g/kWh`, but also read a logger's `MA` and `MV` as mega, with the right dimension and so in silence.

## Saved again, and at size

Five samples of tables and cases, as CSV and as workbooks, were saved again in 53 to 68 ways each. None gave other numbers unless its content had been changed.
MDF and MATLAB files were not varied in this way.

CPU seconds and peak MB of one read, from single runs on a busy machine:

| File | 125,000 rows | 500,000 | 0.5.0 at 500,000 |
| --- | --- | --- | --- |
| CSV with stated times | 1.6, 106 | 6.2, 299 | 5.8, 284 |
| Plain time, a second clock and a text in each row | 4.9, 125 | 16.9, 369 | 8.1, 379 |
| All of them text above the header | 7.8, 90 | 30.0, 237 | refused after 100 |
| MATLAB | 1.7, 119 | 7.3, 302 | refused |
| MDF | 0.9, 172 | 1.2, 194 | 1.1, 189 |
| A workbook with a tenth of the rows | 1.2, 70 | 7.3, 129 | 7.1, 126 |

## What it cost

Most old scenarios with plain columns need one line, and each plain constant its unit. About 2,400 lines of source went and 1,650 came, with ranges,
empty cells, MATLAB files and unfinalised MDF files among them. SciPy is a new dependency, imported only for a `.mat` file.

The tests of the guesses went with them, so older entries in `bugs` name test files that are gone. What still holds of those is in
`test_column_units.py`, `test_blocks_and_times.py`, `test_recordings.py`, `test_case_sheets.py` and `test_connector_units.py`, under `tests/scenario/read`.

## What a tester found

Two new liberties caused most misreads: any text around a header, and empty cells (bugs 800 to 803). The comparison with 0.5.0 had not shown them, since it had only that release's own test files.

More deletions were weighed. Without `earlier_names`, `units = "inputs"` would change the verdicts that 0.5.0 gave for `T_degC` or `P_kW`. Of 54 such names, each that 0.5.0 converted is refused.
`unit_words` keeps a mistyped setting from passing as a label, and serves `compare`. Vulture finds no dead code in the package.
