# 5005: tests that assumed a state which they neither brought about nor waited for

**Found by** CI, by a tester of the suite, and by a hunt through all 2,661 tests on real processes, with random stops and about two workers a core.

| Test | Cause | Now |
| --- | --- | --- |
| `test_a_plain_request_reaches_the_suppliers_vault` | Another process took the port that `free_port()` had released. | That is gone. Each test process has a loopback address of its own, and never hands out a port twice in a row. |
| `test_a_moment[standstill]` | A run that was cancelled at step 0 gave the reference `stop = 0`. | `check_saved` takes any number of rows. Benchmarks that pin their hosts to the first cores run in turn. |
| `test_a_rerun_never_gets_other_bits...` | Its wait gave up in silence after 15 s. | Every wait raises. |
| `test_only_what_was_issued_since_the_overrides...` | A fleet counts brokers that are in doubt as ready. | It waits until they are healthy. |
| `test_a_frame_that_takes_longer...` | A silence limit of 1 s cannot outlast a stall of 1 s. | It has the real limit and a slower line, and asserts that the frame outlasted the limit. |
| `test_a_library_that_is_updated_under_a_batch...` | A run that began on the new library waits for it once the old one is back (352). | The test puts back what such a run's status asks for. It still demands every run's rows. |
| `test_runs_take_the_last_seats_in_order` | It slept for 8 s, in which a queue need not form. | It waits until its record shows one. |
| `test_a_change_needs_no_restart_and_ends...` | With one seat it waited for saved steps. It got those only if the first copy had been over 60 steps ahead when it was ended. | It waits for computed steps, as such a run saves none before its last. |
| `test_no_message_makes_a_host_touch_a_path` | It listed a host's files before that had written its vault's secret, or the closings that it has heard. | It waits for both. |
| `test_a_recovery_from_a_snapshot_leaves_nothing...` | It waited for a snapshot of the working copy. But its models are not pure, so only the second copy is restored, from its own. That had none, or met 4902. | It waits for both, and kills again until a unit has been restored. The checker judges every kill. |
| `test_listed_locals_become_outputs...` | Hosts open their models one by one. | It waits for every version of every model. |

`lab.wait` used to return when its run ended, whatever it waited for. It now raises, and the four places that allow either outcome say so.

**Not traced.** Each failed once under stops of up to 2 s, and never without:

- `test_a_host_that_dies_late_costs_no_replay_from_step_0` counted four starts before its kill, and not two. Stops in a row may have cost its hosts their links.
- In `test_runs_take_the_last_seats_in_order`, a unit was rebuilt as its run was handed over, while another supplier's host was stopped. The checker's tests now get no stops, as their records lack them.
- `test_it_opens_on_the_broken_check...` found an empty page for 90 s, while the browser itself was being stopped.

**Warnings of collected coroutines.** A simulated broker that is killed drops its tasks, some before their first step. Python warned of 189 of those in one run. `pyproject.toml` ignores that warning for the brokers' own classes, so it would also hide a forgotten `await` there. Mypy's strict mode finds those.
