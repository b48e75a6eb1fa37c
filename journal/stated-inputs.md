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

## Tables and sweeps in full

A column is wired like an output whose row k is its value at k * step. So with the default delay, a step sees
the value at its own start. Only used columns are sent to the brokers, and only those in `keep` are in the result.
A table of 16 KiB or more that several runs of a batch use is a *shared table*, sent and stored once.

A column takes its input's type, or else is a Float64. For an integer, an enumeration or a Boolean (0, 1, `true`, `false`), values
are always held, and must fit the type and lie below 2^53. A column that a check or figure compares with one is held too, or refused if another use
interpolates it. Text cannot come from a table, and an array takes a column for each element.

### Columns' units

A column that feeds, or is compared with, something in a unit of measure must state its own. A fraction's is `1` or `-`.

| Where | Example |
| --- | --- |
| In its heading | `speed [km/h]`, `speed (km/h)`, `speed / km/h`, `speed, km/h`, `speed in km/h`. `cycle.speed` names the column. |
| As its whole name, if that is the input's unit | `Amps`, `RPM`, `Mach` |
| In a row of units, above or below the header | `s,km/h` or `# units: s, km/h`. It gives the time's, or only known ones. |
| After every value | `5.4 km/h`, typed or by a number format |
| In an MDF channel | Its unit field |
| In the scenario | `units.speed = "km/h"`, or a `factor` on the connection |

Statements must agree. The unit is [checked and converted](../docs/scenarios.md#units-of-measure) like a model's. Titles, notes and name endings such as `speed_kmh`
state nothing, and overrule nothing.

`units = "inputs"` declares, unchecked, that each column without a unit is in its input's, or else in that of the signal it is compared with. Such a column cannot be converted,
nor have other text where a row of units would stand.

### Times and empty cells

- Times may be uneven, but cannot go back. Two rows with the same time make a jump. One at the very end may be a row of maxima, so it needs a `range` with a last row. A time within a millionth of
  a step of a step's time counts as that time.
- They are written `h:mm:ss` or `0d h:mm:ss`, or state their unit like any column, or as in `t/ms`, or have `time_unit`.
- A plain `time`, `t` or `elapsed time` is in seconds. It needs `time_unit` if any text of the sheet names another unit of time, if an unknown word stands for its unit, or if another clock among its columns disagrees.
- Without `extend`, a column must start by time 0, and a linear one must last until the last step starts. A table that starts
  after both the run's end and 1 h, as times of day do, is always refused.
- An empty cell before a column's first sample or after its last needs `extend` only if the run reaches it. One between samples needs `max_gap`.

#### MDF files

A column is a channel, with its unit, its conversion and its own times. It is interpolated like any other, so a gear that feeds a
floating-point input needs `interpolation = "hold"`. If several groups hold samples of it, they must be the same.
An unfinalised file is read, unless its data is in lists or compressed and its records are uncounted.

A formula is arithmetic on `X`: `+ - * / % **`, comparisons, `& | ~ << >>`, and functions such as `sqrt`, `pow`, `exp`, `sin`, `ln` and
`log10`. Anything else, such as `^`, is refused. `log` is `ln` in MDF 4, and is refused in MDF 3.

Declare each named code that occurs in a used channel, by its name or number. The refusal lists them. The lists hold for all the table's channels.

```toml
named_values = ["Park", "Drive"]   # fed as their numbers, scaled like the others
named_gaps = ["SNA", 254]          # left out; a plain number cannot be
```

Gaps and invalid samples are bridged, up to `max_gap` if that is given. Those at a channel's end then count as empty cells. A code outside a scaled range can only be a gap, except a 0 where the scale starts at 0.

A recorded state is refused if an enumeration input, or a check's other signal, numbers that name otherwise, or one that starts or ends like it.
Give a `map` from the recording's names, as in `[["R", "reverse"]]`, or `factor = 1`.

#### Raw CAN frames

An MDF file's frames are decoded by a DBC embedded in it. With any other database, such as an ARXML, export the signals first.

- Where a name fits several signals or channels that differ, write `MESSAGE.SIGNAL` or `CAN1.MESSAGE.SIGNAL`.
- A frame too short for a signal gives it no sample. A message whose id is above 2047 has no signals without DBC's mark for an extended id.
- A signal is refused if its `VAL_`, `SIG_VALTYPE_` or `SG_MUL_VAL_` cannot be read, or fits two messages of one id.
- Outside J1939, a value beyond the database's range for its signal is fed as recorded.
- J1939's unnamed codes for errors and "not available" are left out if the database's range excludes them. Otherwise declare them by number.
- If a J1939 database's id names a sender that the log has, only its frames count. Otherwise several senders are refused, and so are another
  receiver and a proprietary group from another sender.

| A heading or a grid key | Sets |
| --- | --- |
| `UNIT.PARAMETER` | A parameter. Write `UNIT.parameters.model` for one called `model` or `version`. A whole array can be set only in a grid. |
| `UNIT.model`, `UNIT.version` | The unit's model or pin. Another model drops the vehicle's pin. |
| `TABLE.file` | A table's file. |
| `resolutions.PATTERN` | An entry of `[resolutions]`. It keeps its place, and goes last if it is new or a more general one follows it. |
| `constants.NAME` | A constant that a connection, a check, a figure or `keep` names. |
| `stop`, `step` | The run's times. Another `step` is refused while a connection has `delay_steps` or `sample_steps` above 1: give `delay` and `period`. |
| `name`, `case` or `run` | The case's name (not in a grid). |

Any other column is a label, which sets nothing and appears in reports and in [a batch's table](../docs/results.md#a-batch-as-one-table). One that
could be a mistyped setting is refused until `[sweep]` names it, as in `labels = ["weight"]`. That is a column:

- of numbers (except the likes of `ID` and `notes`), of tables' files or of models
- whose heading has a dot, or names a parameter, a unit or a table
- named like an unconnected input that takes a word or a whole number

A sheet's number for something in a unit of measure must state its own: after the heading or the value and a space, in a first row that has no name, or in
`units = { "pack.temperature0" = "degC" }`. It is converted to the parameter's unit. A column of resolutions needs `units = "inputs"`, and plain `stop` and `step` are
seconds, like a plain time. A grid's plain number is in its parameter's unit. A column, an axis or an array gives all its values a unit, or none.

A column or a constant that a connection does not `convert` must state one unit in all the cases that feed it to one model. With a `factor`, so must the vehicle's constant.

A run is named after the sweep's file, its case and its grid values: `night-cold_soc0=0.2_cycle=wltp`. So names
stay the same when cases or values are added. Without a name column, a case gets its row's number, as in
`night-0007`. Lists, values that would look alike and names over 200 bytes get a short hash. Where `SOC<20`
and `SOC>20` would both be `SOC-20`, they are `SOC-lt-20` and `SOC-gt-20`.

### How sheets are read

A table is one block of cells. Its header is the row with most of the expected headings, below any amount of text. It reaches sideways to the nearest columns without
a heading, and down through any empty rows. It needs a `range` if its columns lie in several blocks, if a second header follows, or if a remark between samples names
another unit for a column. It needs `time` if an unused column could be a second table's times, as it rises, differs from the first's, and states no unit of another kind.
A `time` that you give holds for the whole block.

A workbook's cell has the value that was saved with it, also in a hidden or filtered row. A merged cell counts for every column that it
covers, in each row that has content of its own. A title that is merged from the first column stays a title.

| Accepted | |
| --- | --- |
| Encodings | UTF-8, UTF-16 with a byte-order mark, and Windows-1252. |
| Separators | Comma, semicolon, tab and `\|`. |
| Layout | Any line ending, spaces around cells, and headings in another letter case. In a table, also unused columns, rows of text under the header, and lines that start with `# `. Among cases, such a line is a comment only if it fills no other cell. |
| Numbers | Decimal points or commas, exponents, thousands separators, and the Unicode minus sign. |

| Refused, naming the line | What to do |
| --- | --- |
| `1,234` (or `1.234`, unless commas separate) where no other number shows the decimal mark | Set `decimal`. |
| Both decimal marks in one file | Use one. |
| More values than headings, or a quote that is never closed | Quote the cell, or use another separator. |
| A row that ends in more separators than the others, if its values may have shifted | The same, or remove the extra separator. |
| A setting above the header of the cases | Give it a column. |
| `80%`, or a number format that scales, as `0.0," kW"` does | Format the column as plain numbers. |
| A formula with no saved value, or a used one in a workbook that asks to be recalculated, as XlsxWriter's do | Recalculate and save it in a spreadsheet. |
| Hours and minutes under a heading that says `mm:ss` | Write `h:mm:ss`, or plain numbers. |
| `NaN` or `#DIV/0!` in a used column, or an error such as `#N/A` in a case | Fill it in. |
| Two columns that fit one name, or two cases of one name | Rename one. |
| A last case called `Total`, `Sum` or `Average`, or a table's last row marked `Total` or `Sum` | Remove or rename the row. |
