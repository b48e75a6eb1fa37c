# The soak, and the stated limits

Some bugs showed only at length or size: at step 32,767, after 2,047 addresses, past 64 MiB. No test goes so far.
`make soak` does, with two small lags of each kind. Its method is in `python -m bench soak --help`.

A cost fails if ten times the steps take over 15 times as much. Each run gets a new fleet, so that none inherits memory.
The brokers' logs are counted in their databases' pages. Their files' sizes hid bug 5335, as the write-ahead log is most of a short run's.
The rows come from a plain loop in the soak itself, and with the solver or a band from `convoy reference`.

## Each kind of model

At 8c1ab05a, with 180,000 and then 1,800,000 steps. The five cores were shared, so times are rough. Every row and count of warnings was right.

| Kind | s | CPU s | brokers' MB | hosts' MB | suppliers' files, MB | brokers' logs, MB | Outgrows the steps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pure | 1.6, 6.4 | 1.1, 3.8 | 206.8, 211.1 | 218.3, 240.5 | 0.8, 3.0 | 1.6, 11.3 | |
| contained | 1.7, 9.1 | 3.1, 26.6 | 190.3, 189.2 | 215.5, 247.5 | 0.9, 9.0 | 1.6, 11.3 | |
| open | 6.2, 42.0 | 2.3, 20.2 | 185.9, 218.8 | 223.5, 229.9 | 1.2, 1.2 | 2.4, 22.3 | |
| exact-state | 6.3, 41.8 | 2.6, 22.3 | 207.8, 224.3 | 223.8, 231.3 | 1.2, 1.4 | 2.5, 22.4 | |
| one-seat | 2.5, 9.2 | 1.4, 5.7 | 211.8, 210.8 | 216.4, 228.5 | 0.8, 2.5 | 2.7, 22.4 | |
| licence | 8.0, 41.9 | 8.0, 55.6 | 210.3, 240.3 | 237.0, 243.3 | 1.3, 1.3 | 2.4, 22.0 | |
| warning | 1.6, 7.5 | 1.7, 8.2 | 196.5, 188.8 | 216.3, 238.8 | 0.8, 3.8 | 1.6, 11.5 | |
| warning-by-turns | 1.5, 6.2 | 1.1, 6.6 | 177.9, 214.2 | 214.6, 236.4 | 0.8, 3.4 | 1.6, 11.5 | |
| warning-one-seat | 1.7, 6.7 | 1.5, 9.9 | 202.2, 269.4 | 215.3, 231.3 | 0.8, 2.5 | 4.3, 172.6 | brokers' logs, MB (bug 5335) |
| allocating | 7.8, 78.2 | 26.7, 260.9 | 179.4, 191.2 | 231.1, 243.0 | 3.8, 4.2 | 1.6, 11.5 | |
| growing | 1.7, 6.1 | 1.0, 6.7 | 194.3, 203.7 | 218.4, 713.7 | 0.8, 379.4 | 1.6, 11.3 | |
| python | 6.7, 41.1 | 6.4, 53.3 | 209.1, 275.4 | 249.3, 259.6 | 8.6, 8.6 | 9.8, 107.5 | |
| solver | 1.4, 6.3 | 1.2, 7.1 | 192.2, 216.8 | 222.0, 250.9 | 0.8, 3.8 | 5.8, 54.5 | |
| checks | 1.6, 7.0 | 1.2, 4.4 | 213.2, 223.3 | 220.5, 240.2 | 0.8, 3.4 | 1.6, 11.3 | |
| delayed-loop | 2.2, 107.3 | 2.0, 285.5 | 208.7, 198.7 | 224.0, 243.4 | 0.8, 4.2 | 2.2, 15.1 | s; CPU s |
| scouts | 2.3, 131.0 | 2.4, 34.0 | 192.8, 211.6 | 230.3, 256.8 | 0.8, 4.2 | 1.6, 12.7 | s |
| coupling | 14.9, 136.6 | 6.9, 54.6 | 192.8, 211.2 | 222.0, 234.9 | 0.8, 3.4 | 12.5, 120.0 | |
| branch | 1.8, 4.4 | 0.8, 2.4 | 233.1, 268.9 | 226.7, 253.7 | 2.3, 2.9 | 3.3, 27.9 | |

Memory is flat, but for `growing`, whose model keeps 64 bytes a step. Two kinds fail the soak:

- **`delayed-loop`** slows steadily, from 130,000 steps a second to under 20,000, while its CPU a step rises. The blocks that go round the loop probably split and never join again. At 60 ms its pace was steady for 580,000 steps.
- **`scouts`** mostly falls from 90,000 steps a second to 10,000, between steps 200,000 and 550,000, with idle cores. Its rounds then stand for a second at a time, probably until the real units are fed.

## Each limit

Tried by hand on a fleet like the soak's, at 793d8a23 and 8c1ab05a. A time is that of the whole command or run. Where a smaller job is given, it shows the growth.
A refusal names the limit, and took under 6 s unless a time is given.

| Limit | At or just under it | Just over it |
| --- | --- | --- |
| 100,000 scenarios | Accepted in 46 s; 25,000 in 6 s | Refused |
| 1,000,000,000 steps | Accepted, and steps; not run to its end | Refused |
| 1,000 units | A chain of 1,000 steps: 26 s; 250 units: 6 s. A ring: 6 s | Refused |
| 50,000 connections | 12 s; 12,500: 5 s | Refused |
| 10,000 events | 4 s, or 7 s if all overlap; 2,500: 2 and 3 s | Refused |
| 100 stops; 100 times in `save_at` | 1 s each | Refused |
| 1 MiB of parameters | 3 s | Refused |
| 1,000,000 inputs and outputs | 23 s and 2.5 GB on hosts; a quarter: 5 s and 0.9 GB | Refused |
| 65,536 values in a row; as many connected | 5 and 9 s; a quarter: 1 and 3 s | Refused |
| 33,554,432 values held back | A delay of 16,777,214 steps: 6 s. One of 1,020 wide rows: 32 s | Refused |
| 4,194,304 cells in an array | 6 s, if it is neither kept nor connected | Refused |
| 100 tables; 1,000,000 numbers in them | 10 and 16 s; a quarter of the numbers: 4 s | Refused |
| A CSV file of 20,000,000 cells, or 64 MiB | 19,000,000 cells in 54 MiB: 34 s | Refused |
| A TOML file of 8 MiB; a name of 200 bytes | 3 and 1 s | Refused |
| 5,000 patterns in `keep`; a `map` of 1,000 pairs | 1 and 2 s | Refused |
| 1,000 checks; 4,096 checked values; 64 levels | 3, 5 and 2 s | Refused |
| 1,000 distributions, and 5,000,000 drawn values | **Refused after 235 s,** as not resolved within 135 s, on crowded cores | Refused |
| 8,192 cells in a coupled loop | 8 s | Refused |
| 65,536 bytes of text | 4 s | The run fails at once, and says why |
| The solver's 20,000 states | 7 s; 5,000: 2 s | The run fails at once, and says why |
| Its 10,000 events in a step | 1 s | The run fails at once, and says why |
| 1,024 forwarded connections | 9 s | **The next is reset, and the run finishes with other rows** |
| An FMU of 100,000 files | Offered after 141 s, and runs in 27 s | Refused by its host in 11 s |
| A description of 256 MiB | Offered after 20 s | Refused by its host in 9 s |
| An interface of 4 MiB | 20,000 parameters: offered after 7 s | 200,000: refused by its host in 25 s |
| A form of 1,000 files; of 80 MiB | 3 and 13 s | 400; 413 |
| A download of 512 MiB; headers of 256 KiB | 3 s; answered | 400; 431 |
| Not stated: 4,096 entries in a scouted model's folder | 200 steps a round trip | **One step a round trip, and a coupled run fails** |

Not tried: MDF, MAT and workbook inputs, an FMU of 8 GiB, 5,000 models, 256 servers, a batch of 1 GiB, and the largest fleets.
