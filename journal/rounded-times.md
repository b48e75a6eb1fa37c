# Who bears the proof about rounded times

Superseded by [tables that state their times](stated-times.md): nothing is mended or doubted any more.

Bugs 2012, 2321, 2491, 2741 and 3020 to 3028 are one kind: a held value's time lies just after the step that it was meant for.
Each fix taught the reader one more way in which times get spoilt, and doubted a column only if chance could not explain it. Each tester then found tables too short or too coarsely printed for that.

| Option | Result |
| --- | --- |
| Doubt what is shown to be rounding | The first column below. |
| Doubt unless the times show that they are no rounding | Chosen. The second column. |
| Doubt every uneven log on a coarse binary grid too | Refused 90 of 100 sound logs of a 1,024 Hz clock. |
| Doubt every period within a tenth of a round one | Refused 235 of 800 sound even logs, such as of 96 and 110 Hz. |
| Refuse every time just after a step | Every bus log has those. |

Each row is 800 seeded tables: 1 Hz to 1 kHz, 4 to 2,001 rows, seven formats from `%.4f` to `%.17g`, cut at 3 to 43,200 s, and with a step of their period or 10 ms.

| Fed a wrong row | Before | After |
| --- | --- | --- |
| Shifted singles | 98 | 18 |
| Singles; doubles with few digits | 31; 21 | 0; 0 |
| Shifted sums of singles | 124 | 19 |
| The same, half with rows missing | 285 | 24 |
| Every tenth term of a sum | 397 | 1 |

The 18 were all cut at 43,200 s, at 200 Hz or more (3022). The 19 and 24 are all sums of 1 ms, cut at 600 s (3026). The last is 12 rows at 1 Hz with six digits.

| Sound, but needs `round_times = 0` | Before | After |
| --- | --- | --- |
| Jitter of up to 50 µs, 500 µs or 2 ms | 10 | 21 |
| Random events | 4 | 41, of which 39 have at most 12 rows |
| Even logs at 30 odd rates | 8 | 17 |
| A clock 50 ppm off, with jitter of 200 µs | 21 | 81, most with four decimals or six digits, which hide that jitter |
