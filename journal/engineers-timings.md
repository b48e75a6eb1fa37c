# The engineers' features at full size

Each feature had been timed by itself, mostly on batches of 400. Here all are timed on a run of 180,000 steps and on a batch of 100,000, to find the worst.

By [engineers_features.py](experiments/engineers_features.py), once each. Three brokers, four hosts and the client shared two cores of a busy machine, with no added delay.
The run is a chain of four example models, with a sum. The batch sweeps it over 2,000 steps, and **was paused at once,** so only 12 of its runs had rows. A batch of 100,000 finished runs was not timed.

| Seconds | The run | The batch | Its CPU: the client's; the brokers' |
| --- | --- | --- | --- |
| `submit --name`, with `--wait` for the run | 6.1 | 21 \* | 4; 18 |
| That with `--set` | 5.7 | 27 \* | 4; 24 |
| That with an own model | 8.0 | | |
| `check` | | 31 \* | 16; 16 |
| That with `--set` | | 35 \* | 16; 19 |
| That with an own model | | 40 \* | 22; 19 |
| That with a swept event | | 49 \* | 21; 30 |
| That with a swept constant that feeds a parameter | | 58 \* | 25; 35 |
| `batches` | | 0.5 | 0.3; 0.2 |
| `status NAME` | | 0.7, and 6.4 \* before | 0.3; 0.4 |
| `report` | | 19, 20 and 23; about 400 before | 6; 24 |
| `report --checks`, with expressions | 0.8 | 21 | 7; 26 |
| `results`, with or without `--inputs` | 1.2 | | |
| `results` as MAT, for the batch with `--inputs` | 1.4 | 13; stopped after 86 before | 8; 7 |
| `results` as CSV with `--units` | 1.4 | | |
| `compare` | 1.0 | **about 650** | |

\* A test took one of the two cores. The report's 400 s and the comparison's 650 s are twenty times what 5,000 runs took. Local variables and the dashboard were not timed.

## What was mended

| Bug | Cause | Fix |
| --- | --- | --- |
| [4470](bugs/4470-a-report-of-runs-that-wait.md): `report` | Each waiting run was judged by itself. | They are judged in bulk. |
| 4841: any command that is given a batch's name | The client first looks for a run of that name. A broker that found none took the request for one with no targets, and sent every status of the newest batch. | It sends none. |
| 4842: `results` of a batch under way | It asked again for the status of each run that had not ended. | Not for those that were queued as it began. |

We had not suspected 4841. A name's test needs only a few runs, and the benchmarks use ids.

## What is left

- **`compare` (bug 4843)** makes four requests for each pair of waiting runs, and at least as many for finished ones. It needs plans and digests in bulk, which are two new requests. `results` of finished runs goes run by run too.
- **`report` misses its aim of 10 s** on two cores. It takes 30 s of CPU, of which the judges' part spreads over the brokers. The client's 6 s do not, and nor do the statuses, which take about 5 s. We did not try more cores.
- `check` costs the client four times what `submit` does. It fetches and unpacks every plan, which `submit` does not.

## A trial's other complaints

A trial of 0.6.0 listed five ordinary files that were refused. Its scripts for all five now pass.
Its remarks on times with units, limits' units, a table's start, `qualify`, the reference's progress and the dashboard each have a test. Its wrong first forecast is [bug 4840](bugs/4840-a-first-forecast-was-ten-times-too-short.md).
