# Making loosened checks strict again

A review of 7361b0ec listed the rules and tests that had been changed after they failed. A model that wrote none of those changes went through them.
The principle: an event excuses only what it can have ended, and only once.

## Rules

| It was | It is | What then failed |
| --- | --- | --- |
| The rig excused every rebuild after any pause of the batch. | A pause explains one rebuild of each unit, and none once the run was seen to go on without it. | Nothing, in 216 recoveries of `shares` 226001. |
| It allowed two more starts for each pause, one for each new master, and any number near any broker's fault. | Two starts, and one for each copy that was alive, by the audit log, during a pause or a fault of its host. | 21 runs of `campaign` 226000: bugs 2262 and 2263. |
| A record with no finished run held. | It fails. So does one of `images` or `deltas` in which no run finished after a recovery from an image. | `images` 150021, `flawed` 150053, `audits` 160016 and `deltas` 170022 no longer count as evidence. |
| A result that was asked for by an old status could be as old. | It must have the rows and the end that any earlier answer showed. | Nothing. |
| In chaos, a stopped driver excused every run on its host. | As many as it had threads, and those that began a copy meanwhile. | Nothing. |
| Any worker's fault excused a rebuild of each unit on its host. | In one run, or in as many as the driver had threads. `checker/victims.py` matches runs to faults. | Nothing. |

Naming a driver's runs would be stricter than counting them, but neither status nor a worker's folder tells them.
The rig still lets any fault of a supplier's hosts excuse the rebuilds of its units, and does not ask that each late recovery begin at an image.
The heavier form of the plan `images` was never committed, so it could not be put back.

## Tests

| Change | Verdict |
| --- | --- |
| The expected failures of 370, 728 and 1644 had become tests of what the code does. | All three are back. That of 728 is now bug 2264. Snapshots for a model that fails at step 5 stay: restores of saved states are audited. |
| The test of short folders got `--once`. | Its case without is an expected failure, as bug 1950. |
| The tests of 760 and 761 expected the stall. | Each now has an expected failure beside it, which asks that brokers serve with no operator. |
| 438's expected failure is not strict. | It is a race. One on the fake clock is strict. |
| The pure model got ten times the work. | With the first workload, it is computed twice, in 0.17 and 0.14 s of CPU. That errs on the safe side. The test now holds its run until the image is stored, so it has no race. It passed with that workload, and keeps three times it, lest a start's CPU come near its limit. The light twin requires a copy on each host. |
| A model that fails at step 5 is no longer denied snapshots. | One that returns an error at step 4 must give the old verdict. One that does so later must still have a flawed state found. Denying it outright would depend on a probe's speed, which was bug 728. |
| 200 appends may take two syncs. | As strict: exactly one write has records or heads, and it has all 200. |
| Samples of damaged changes were dropped. | One is back. The other two are sound in the present packing. |
| The dashboard's fixture hung once, and 728's fix was not shown to cure that. | `test_a_model_is_counted_on_a_busy_host_and_on_an_idle_one` waits in vain without that fix, and passes with it. |
| Races were mended in tests alone. | Three were the tests' own. Chaos lists the brokers' folders only once they are down. The fourth, the order of a model's objects, matters only to a model whose rows follow addresses, which is 1644. |

## Promises

**T6** had lost its "two seconds". A host takes an edit after one second of polling at most, which `tests/host/test_policy_delay.py` now holds it to. The manual has the figure again, for whatever an edit forbids.
What an edit opens also waits for the brokers to save it.

**F10** first said that `waiting_for` names the supplier when only the master is cut off from it. The code names the master on purpose, since `7c6d3065`, a day before the manual said so: the supplier is sound, and other brokers hear it.
The run is `stalled`, and a note names the supplier. The test now asserts both.
