# Tables state their times and their end

**The problem.** A held value whose time lies just after its step reaches the model one step late. Single precision, running sums and shifted logs all leave such times.
The reader mended those that it recognised, and doubted some others, in 353 lines. Some twenty bugs came from that code, and three stayed open (1662, 3022, 3026), because a spoilt file and a sound one can have the same bytes.
[The earlier entry](rounded-times.md) has that history.

**The rule.** Every time of a held column lies on the run's steps, within a millionth of a step, or the table has `round_times`. Nothing is mended.
A last row whose time is the sum of those above needs `range`, however short the table.

| Option | Result |
| --- | --- |
| Keep mending, with better evidence | The left half of the table below. No evidence separates a sum that advances by 1/1024 s from a sound log of 1,024 Hz. |
| Look only at the times at which the value changes | Not enough. That sum meets a step of 1 ms in every 128th row, three steps early, and a log may change only there. |
| Look at every time of a held column | Chosen. |
| Accept only doubles | Text has no types. |
| Exempt the jumps of an interpolated column | A staircase that is written as jumps is a held signal, and would keep the bug. So a jump's own time counts, and no other time of that column. |

Each row is 500 seeded held tables: 5 Hz to 1 kHz, 5 to 301 rows, with up to 49 rows missing at a time, in formats from `%.4f` to `%.17g`, and with a step of their period.

| Times | 0.6.0: right, refused, wrong | Now: right, refused, wrong |
| --- | --- | --- |
| Doubles | 500, 0, 0 | 500, 0, 0 |
| Singles | 490, 10, 0 | 386, 114, 0 |
| Singles, cut and shifted to 0 | 116, 362, **22** | 70, 430, 0 |
| Sums of singles, cut and shifted | 216, 265, **19** | 24, 476, 0 |
| A logger's jitter of up to 200 µs | 494, 6, 0 | 0, 500, 0 |

**The cost** is the last row. Every measured log that feeds a held or whole-numbered input needs one line, mostly `round_times = 0`. So do tables with the times 0, 10, 20, 30 or 0, 5, 55, 60, for their `range`.
An interpolated column of singles is now used as written, so a file that is submitted again can differ from 0.6.0 by a single's rounding of its times. A stored plan holds its times, so reruns keep their bits.

**What the rule cannot see.** Times that have drifted by whole steps, and were then printed with no more digits than the step, state other steps than they meant. They are taken at their word.

**Naming the line (3029).** Only a broker knows that a column feeds an integer, and only the client has the file. A line for every sample would be sent with each case of a sweep.
So the reader is told the step, and notes the line of the first time that would be refused, for a held column and for an interpolated one. A sweep of `step` therefore reads a table once for each step.

**The last row.** A row that only repeats every used value needs no `range`, as it feeds what holding would. The exemption for a row that continues a straight line is gone: the sums of a ramp from zero lie on its line.
