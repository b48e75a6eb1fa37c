# A rerun is compared with its original

## The problem

`rerun` promises the same bits, and rested on the platform for that. But a platform names only what a probe has seen. A library that a model opens
only with the scenario's parameters, a file, or the environment could change a rerun's bits with nothing said ([bug 274](bugs/274-libraries-of-an-unusual-probe.md)).

## Options

| Option | Verdict |
| --- | --- |
| Record the libraries that each run's instances load | It covers libraries alone, and no run of an earlier release. |
| The client compares | Nobody may be waiting, and the status would say `finished`. |
| A digest of the original, taken at submission | Submitting would read a whole night. Rows' bytes also depend on the grouping and on `text_bytes`. |
| **The rerun's broker compares the two logs, column by column** | Chosen (`broker/reruns.py`). It begins once the last row is saved, beside the second computation, and names the signal and the step. |

| The original | A difference |
| --- | --- |
| Finished, cancelled or under way | Fails the rerun. Its rows stay, as a partial result. |
| Failed | Gets a note: its cause may have been mended. |
| Is a rerun that did not finish | Is sought against that one's original. Or a second try would pass with the wrong bits. |
| Has been deleted since | Cannot be sought, and a note says so. |

While no replica of the original answers, the rerun waits.

## Cost

From start to end, the median of five, with three brokers and a host on three cores, and 12 outputs:

| Steps | Not compared | Compared |
| --- | --- | --- |
| 10 | 0.07 s | 0.17 s |
| 1,000,000 | 3.0 s | 3.4 s |

A run whose bits a fix of Convoy has changed now fails its plain rerun. `--current-models` compares nothing.
