# The soak, and the stated limits

Some bugs showed only at length or size: at step 32,767, after 2,047 addresses, past 64 MiB. No test goes so far.
`make soak` does, with two small lags of each kind. Its method is in `python -m bench soak --help`.

A cost fails if ten times the steps take over 15 times as much. Each run gets a new fleet, so that none inherits memory.
The brokers' logs are counted in their databases' pages. Their files' sizes hid bug 5335, as the write-ahead log is most of a short run's.
The rows come from a plain loop in the soak itself, and with the solver or a band from `convoy reference`.

## Each kind of model

At 35c1f1d4, with 180,000 and then 1,800,000 steps. The five cores were shared, so times are rough. Every row and count of warnings was right.

| Kind | s | CPU s | brokers' MB | hosts' MB | suppliers' files, MB | brokers' logs, MB | Outgrows the steps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pure | 1.7, 6.7 | 1.1, 4.1 | 205.3, 204.6 | 217.0, 239.6 | 0.8, 3.4 | 1.6, 11.3 | |
| contained | 3.3, 9.1 | 3.8, 26.1 | 203.4, 191.1 | 222.4, 249.4 | 0.9, 9.1 | 1.6, 11.3 | |
| open | 6.1, 41.0 | 2.2, 16.0 | 198.9, 217.0 | 224.0, 227.9 | 1.2, 1.2 | 2.4, 22.2 | |
| exact-state | 6.1, 41.1 | 2.3, 19.1 | 205.2, 242.7 | 223.5, 231.9 | 1.2, 1.3 | 2.4, 22.3 | |
| one-seat | 2.5, 9.0 | 1.7, 5.3 | 213.6, 210.6 | 217.2, 227.8 | 0.8, 2.1 | 2.7, 22.4 | |
| licence | 8.1, 118.0 | 7.7, 103.2 | 209.9, 220.5 | 236.3, 246.8 | 1.3, 1.3 | 2.5, 22.4 | |
| warning | 1.9, 9.3 | 1.5, 9.4 | 178.3, 217.4 | 215.5, 237.4 | 0.8, 3.4 | 1.6, 11.5 | |
| warning-by-turns | 2.0, 6.2 | 1.6, 6.7 | 205.0, 215.7 | 216.6, 237.5 | 0.8, 4.1 | 1.6, 11.5 | |
| warning-one-seat | 2.2, 6.7 | 1.9, 9.4 | 199.5, 228.6 | 216.3, 231.7 | 0.8, 2.5 | 2.7, 22.6 | |
| allocating | 13.4, 94.0 | 27.9, 259.5 | 205.3, 192.0 | 231.3, 242.5 | 4.2, 4.2 | 1.7, 11.7 | |
| growing | 1.2, 6.5 | 0.9, 6.7 | 181.3, 223.1 | 217.4, 678.3 | 0.8, 435.6 | 1.6, 11.3 | |
| python | 9.4, 49.4 | 7.0, 59.4 | 205.1, 250.9 | 244.5, 259.2 | 8.6, 8.6 | 9.8, 108.5 | |
| solver | 2.5, 7.5 | 1.5, 7.7 | 208.0, 246.3 | 222.2, 248.5 | 0.8, 2.7 | 5.8, 54.5 | |
| checks | 2.1, 7.7 | 1.3, 4.6 | 210.4, 223.9 | 224.0, 240.2 | 0.8, 3.0 | 1.6, 11.3 | |
| delayed-loop | 2.5, 115.4 | 2.1, 211.3 | 203.4, 202.5 | 223.4, 239.4 | 0.8, 3.8 | 2.2, 15.5 | s; CPU s |
| scouts | 2.6, 136.9 | 2.8, 35.2 | 212.0, 213.8 | 228.8, 251.7 | 0.8, 3.8 | 1.6, 12.8 | s |
| coupling | 15.8, 126.1 | 6.4, 50.0 | 194.6, 212.4 | 223.7, 235.3 | 0.8, 3.4 | 12.5, 120.0 | |
| branch | 2.6, 5.1 | 1.6, 2.9 | 264.0, 269.9 | 225.0, 252.0 | 1.1, 2.7 | 3.3, 27.9 | |

Memory is flat, but for `growing`, whose model keeps 64 bytes a step. Before the fix of bug 5335, `warning-one-seat` stored 4.3 and then 172.6 MB.
`licence` took 42 s in two earlier runs. Two kinds fail the soak:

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
