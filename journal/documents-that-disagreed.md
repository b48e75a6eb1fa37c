# Documents that disagreed

A review of 7361b0ec found six places where one page promised what another took back. Each was held against the code and the bugs' files for 0.6.0. No promise was weakened to end a disagreement.

| The disagreement | Outcome |
| --- | --- |
| `guarantees` said that no fault fails a run, and that partial rows are exact. `snapshots` let a wrong image fail the run, and no known issue said so. | Fixed in the code (884). No row after an impure image is saved before its audit. The exception is gone from `snapshots`. |
| `sites` said that results are read and runs save within 10 s of a site's loss. `guarantees` shut customers out if another broker then paused with no host up. | Both stand. The pause is a second fault, and the wait is known issue 239, with a test. `sites` now points to it. |
| `guarantees` said that no promise depends on timing or clocks, and that every stall ends. But computing twice depends on clocks (661), and a long outage fails a run (158). | The promise stands, and says that these are known issues. 158 was narrowed, and 661 is argued to have no fix. The stalls that do not end are 201, 245, 352, 438 and 2452. All have tests. |
| `archive` said that all works as before. `supplier` said that `host replay` fails for an archived run. | Fixed in the code (2425). Runs that older builds archived are a [limit](../CHANGELOG.md#what-older-releases-left). |
| The [list of promises](promise-list.md) had words for S4, S6, S9, F10 and T6 that the manual lacked. It counted G4 and S5 as held despite 884, and seemed to cite expected failures for B10, T2 and T3, which it called held. | S4 holds again, but for pure images, which need no audit. S6 is about a model's own saved state, as S10 says. S9 gives both orders. T6's two seconds are back in the manual, and F10's code [names the master on purpose](strict-checks.md#promises). 884 is fixed, and G4 lists bug 20. The three rows cite passing tests of fixed bugs, which the legend now says. |
| `testing` said to fix the system and not the test, but tests had been changed instead. | The rule stands. Those tests were [made strict again](strict-checks.md), and later changes are [listed with their checkers](state-of-bugs.md#tests-and-rules-that-were-replaced). |

## The manual's other caveats

| Caveat | Outcome |
| --- | --- |
| `compute_once` was tried only on one machine (2426). | Deleted. It was on for the nights on separate machines. |
| A run that a policy forbids fails at once if it has not started. | Corrected: it stalls for 5 minutes first (2340). |
| Units with scouts are not held to shares. | Corrected: only long runs' are not (1711). |
| `tune` may blame a tuning for last bits (1220). | It was called a limit, with no argument. It is now a known issue. |
| `host usage` bills a group's units alike. | It was only in the journal. It is now known issue 3610, with a test. |
| 760, 1662 and 3362 had no test that was expected to fail. | Each has one. |
| The limits by design gave no reasons, and several stood only in the journal. | [Each has its reason](../docs/known-issues.md). Four are choices, and are marked so: no claim is made that they cannot be changed. |
| The headline figures were "measured for 0.6.0". | They are older than the fixes, and now say so. |

Eight known issues still have no test. 901, 2344, 2345, 2347 and 2530 were not reproduced. 1220, 1440 and 1681 cost only time, and take long runs to show.
