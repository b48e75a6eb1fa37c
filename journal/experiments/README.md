# Experiments

Finished measurements and designs that lost. They are not kept running: the first line of each names the commit at
which it runs, and its place there. To repeat one, check that commit out, run `make install`, and start it as its
first lines say. The journal's pages cite some by that old place, as `bench/NAME.py`.

| Cited by | Files |
| --- | --- |
| [broker-path](../broker-path.md) | [broker_batching.py](broker_batching.py), [changes-in-vectors.patch](changes-in-vectors.patch) |
| [client-failover](../client-failover.md) | [client.py](client.py) |
| [convoys](../convoys.md) | [where_time_goes.py](where_time_goes.py), [runner-scheduling.patch](runner-scheduling.patch), [waves-by-first-answer.patch](waves-by-first-answer.patch) |
| [cost-of-a-round](../cost-of-a-round.md) | [crowded_loop.py](crowded_loop.py), [rewind_strips.patch](rewind_strips.patch) |
| [cpu-and-bytes](../cpu-and-bytes.md) | [heavy_groups_rest.patch](heavy_groups_rest.patch) |
| [csv-reading](../csv-reading.md) | [csv_decoding.py](csv_decoding.py) |
| [dashboard](../dashboard.md) | [dashboard.py](dashboard.py) |
| [laggards-first](../laggards-first.md) | [laggards_first.py](laggards_first.py), [laggards_first.patch](laggards_first.patch) |
| [one-scheduler](../one-scheduler.md) | [scheduler_stories.py](scheduler_stories.py) |
| [driver](../driver.md) | [driver_figures.py](driver_figures.py) |
| [engineers-timings](../engineers-timings.md) | [engineers_features.py](engineers_features.py) |
| [exported-vehicles](../exported-vehicles.md) | [exported_costs.py](exported_costs.py) |
| [solver-course](../solver-course.md) | [solver_course.patch](solver_course.patch), [solver_zoo.py](solver_zoo.py), [icy_echoes_and_fits.patch](icy_echoes_and_fits.patch), [icy_trust.patch](icy_trust.patch) |
| [the-runs-clock](../the-runs-clock.md), [own-memory](../own-memory.md) | [own_surroundings.py](own_surroundings.py) |
| [figures/commands](../figures/commands.md) | [scenarios.py](scenarios.py) |
| [figures/forecasts](../figures/forecasts.md) | [follow_advice.py](follow_advice.py), [forecast.py](forecast.py) |
| [figures/one-machine](../figures/one-machine.md) | [recovery_fleets.py](recovery_fleets.py) |
| [figures/scouts](../figures/scouts.md) | [scout_runs.py](scout_runs.py) |
| [forecast](../forecast.md) | [forecast_score.py](forecast_score.py), [forecast_trace.py](forecast_trace.py) |
| [grouping](../grouping.md) | [grouping.py](grouping.py), [newton_world.py](newton_world.py) |
| [last-bits-foretold](../last-bits-foretold.md) | [dither.patch](dither.patch), [impulses.patch](impulses.patch), [loop_world.py](loop_world.py), [nearest_pass.patch](nearest_pass.patch), [other_vehicles.py](other_vehicles.py) |
| [log-elections](../log-elections.md) | [log_failover.py](log_failover.py) |
| [log-store](../log-store.md) | [log_store.py](log_store.py) |
| [model-exchange](../model-exchange.md) | [largest_size_grid.patch](largest_size_grid.patch) |
| [models-that-foretell](../models-that-foretell.md) | [odd_loops.py](odd_loops.py), [other_plants.py](other_plants.py) |
| [native-loop](../native-loop.md) | [scout_mechanisms.py](scout_mechanisms.py) |
| [placement-and-moves](../placement-and-moves.md) | [move_rules.py](move_rules.py), [move_world.py](move_world.py), [weak_host.py](weak_host.py) |
| [pure](../pure.md) | [pure_night.py](pure_night.py) |
| [relay](../relay.md) | [relay.py](relay.py) |
| [runner](../runner.md) | [public_images.py](public_images.py), [runner_figures.py](runner_figures.py) |
| [scout-mechanisms](../scout-mechanisms.md) | [scout_rounds.py](scout_rounds.py), [state_rewind.c](state_rewind.c) |
| [scout-rounds](../scout-rounds.md) | [scout_path.py](scout_path.py), [scout_world.py](scout_world.py) |
| [scout-window](../scout-window.md) | [night_world.py](night_world.py) |
| [snapshots-and-vault](../snapshots-and-vault.md) | [chunking.py](chunking.py), [replay_trace.py](replay_trace.py), [vault.py](vault.py) |
| [spreading](../spreading.md) | [handover.py](handover.py) |
| [ssp-import](../ssp-import.md) | [ssp_peers.py](ssp_peers.py) |
| [status](../status.md) | [saturated.py](saturated.py), [submission.py](submission.py) |
| [bug 4500](../bugs/4500-a-restore-is-a-wait.md) | [restore_after_a_wait.patch](restore_after_a_wait.patch) |
| [result-files](../result-files.md) | [export_memory.py](export_memory.py) |
| [submission](../submission.md) | [fewer_reviews.patch](fewer_reviews.patch), [start_phases.py](start_phases.py) |
| [takeover](../takeover.md) | [nice_hosts.patch](nice_hosts.patch), [one_session.patch](one_session.patch), [takeover_trace.py](takeover_trace.py) |
| [tiny-runs](../tiny-runs.md) | [tiny_runs.py](tiny_runs.py) |
| [tolerances](../tolerances.md) | [against_funnel.py](against_funnel.py) |
| [transport](../transport.md) | [links.py](links.py) |
| [who-goes-when](../who-goes-when.md) | [cadence_rules.py](cadence_rules.py) |
| [windows-models](../windows-models.md) | [public_windows.py](public_windows.py), [wine_costs.py](wine_costs.py) |
| [tuning](../tuning.md) | [tune](tune) |
| [within](../within.md) | [within_rounds.py](within_rounds.py), [within_rules.patch](within_rules.patch) |
| [within-pace](../within-pace.md) | [other_exports.py](other_exports.py), [within_short_passes.patch](within_short_passes.patch), [within_vectors.patch](within_vectors.patch) |
| No page, by name | [advice_world.py](advice_world.py), [coupled-stop-first.patch](coupled-stop-first.patch), [finer-nudges.patch](finer-nudges.patch), [giving_way.py](giving_way.py), [takeover_probe.py](takeover_probe.py) |
