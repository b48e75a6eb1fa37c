# 2943: A closed model's runs did not fail after five minutes

**Fixed.** Found by a tester of the fix of [2340](2340-a-short-closing-fails-waiting-runs.md), which brought the first two cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The model was in a loop with each of four variants, and each variant's runs waited five minutes in turn. | The count was for a group's whole set of models. | Each model has a count, and a group goes by its oldest. |
| The runs also needed a busy seat, and still stalled after 484 s. | They could ask only every 90 s, and a count was forgotten 60 s after the last refusal. | A count lasts while any refused run waits. |
| One of two hosts was dead, and the runs still stalled after 370 s. | No count begins while a host that is away might take the run. 7361b0ec has this rule too. | `Declined` says whether the host's own terms shut the run out, by `customers`, `parameters` or `outputs`. Those bind all the supplier's hosts, so that begins the count. |

**What was tried first for the third.** The master took a refusal for the whole supplier's if the host's offer left the customer out. That passed on the fake clock, and was wrong: a real broker keeps offers without their
customers (`Kept`), so every refusal would have counted. A host's death could then fail a run that it would have taken. Nor is the whole offer proof, as a host also admits nobody to a build whose terms it lacks.

**Where waiting is right.** If only the absent host has closed the model, the runs wait for it. Its owner may have undone the edit long ago, and it would be the host's death that failed them.
So they do for one host's own limits, such as `text_bytes`. A narrowing of `paths` or `binaries` is not told from those.

**Cost.** `Declined` has a new field. A run that waits for a seat fails only once it has had that seat, to ask. If its model is opened meanwhile, and is closed again just then, the two closings count as one.
A brief closing of one model can also fail its runs at once, if their batch has had it in a group with another that has been closed for five minutes.

**Tests.** Four in `tests/master/test_refused_runs.py`, and `test_only_its_own_terms_in_force_count_as_closing_all_hosts`.
