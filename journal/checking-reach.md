# Checking Windows models, the client, HTTP, replay and the dashboard

A tester (a model) who wrote none of the five used each as the manual says, on one fleet of 3 brokers and 9 hosts.
The fleet had three cores of a machine whose load average was 100 to 350, so every time here is on the slow side. Each was taken once, unless a range is given.

| What | Small | Large |
| --- | --- | --- |
| A run of Windows instances, 20 steps | 1 instance: 0.9 s | 60: 2.9 s |
| Loops of two public Windows FMUs, eight runs at once | 12,000 steps: 2.7 to 4.8 s | 60,000, through two rounds of kills: 20 to 32 s |
| `reference` of such a loop | 10,000 steps: 8.4 s, and 1.2 s with its Linux builds | 60,000: 19 to 49 s |
| `status` from the client's wheel, which installed in 41 s | 1 run, 27 calls: 0.23 to 0.41 s, median 0.34 | 1,000 runs: 0.34 s, and 0.42 to 0.61 s while they start |
| Its `results`, as CSV | 1,001 rows: 0.33 s | 180,001 rows, 45 MB: 0.97 s |
| `/v1`: submit | 1 run: 0.35 to 0.74 s | 1,000 runs: 2.6 s. A table of 180,001 rows: 2.7 s |
| `/v1`: status; report | 0.02 s; 0.13 s | 1,000 runs: 0.2 to 0.5 s; 0.14 s, with 912 cancelled |
| `/v1`: those results | 0.03 to 0.44 s | 0.82 s, and 0.39 s as Parquet |
| `host replay` of a Linux model; with `--csv` | 900 steps: 1.0 s; 2.0 s | 200,000: 3.4 s; 8.5 s |
| `host replay --csv` of a Windows model | 300 steps: 3.6 s | 200,000: 91 s |
| `host usage` | 27 instances: 0.23 s | 500,000: 3.4 s |
| The dashboard | Signing in, and 28 runs: 1.4 to 1.6 s | 1,000 runs: 0.9 s. A plot's data for 180,001 rows: 0.7 s |

## What held, and the worst gaps

**Windows models.** Loops of Dymola's, 20-sim's, OpenModelica's and the Reference FMUs' Windows builds gave `reference`'s bytes, though a broker and each of their four hosts were killed.
Each of 60 instances counted its steps in the registry and in five files, on `C:` and `Z:`, and none saw another's. An unpublished clock failed no run, also after a kill, or if it began only at step 2,501.
Once published, the first was refused and the second failed at that step. *Gap:* `reference` and `host replay` are seven to eleven times slower under Wine.

**The client.** It installed from wheels alone, and its CSV file was `reference`'s. Windows's Python under Wine, set up as in [its own entry](portable-client.md), joined, read a workbook, and gave the same file.
A sweep with one key was the same batch from there as from Linux. *Gap:* only 8 of 27 calls of `status` met its 0.3 s, and no quiet machine was at hand. In a pipe on Windows, `explain` shows its arrows as `\u2192`.

**HTTP.** One key on three brokers at once gave one batch, which `submit --key` gave too, also for a sweep with a base, cases and tables in three folders. Three bad scenarios got the client's own words, and some 20 bad requests a clear error.
Another company's ids looked like unknown ones. A token ended on time, when it or its maker was revoked, and in the middle of a download. A broker that was cut off gave 503. Bug 1663 has since been fixed.

**Replay and usage.** Six failures came again at their steps. 200,900 written inputs were the producers' saved rows, and FMPy ended the example's pack on the saved bits.
Another supplier's reference was refused, and so was an audit entry that had been changed to name another's unit. Why a model is not on offer reached nobody else when one host had closed it, or was then killed, or when its policy was misspelt.
*Gap:* `usage` gave an idle model half the CPU of a busy one in its group, as the manual says. `convoy models NAME` gives no reason for a missing model, though `check` does.

**The dashboard,** in Chromium. Names stay as the table scrolls. A comparison's link shows its signal at its time. Constants, tables and parameters show values and units. All 14 long labels of an axis were drawn, and no page overflowed at 320 or 390 pixels.
On a phone, a run's title and its download buttons were cut short, and now wrap. *Gap:* by its source, an axis names at most 24 labels.

**Not tried:** real Windows, macOS, MATLAB, C++ exceptions or `shared_paths` under Wine, and replay with arrays or of an archived run.

**Later,** at a load average near 70, another tester's 21 calls of `status` took 0.21 to 0.33 s, and 20 met the 0.3 s. That was a full installation.
`/v1` refused 8,500,001 rows and named the 8,388,608 that fit, which then came as Parquet in 1.6 s. A key beyond ASCII gave the batch of `submit --key`.
