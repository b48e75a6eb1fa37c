# Journal

Why Convoy is built as it is: each page has a problem, the options, their numbers, and what we guessed wrongly. The
figures are from the time of the decision. The current ones are in [docs](../docs/performance.md).
[bugs](bugs) has a file for each bug, by its number, and [one page](state-of-bugs.md) says which of the latest are fixed. [experiments](experiments/README.md) lists the code of measurements and of designs that lost.

| Part | Decisions |
| --- | --- |
| The job | [Stand-in models and the target](stand-in-models.md), [hard vehicles](hard-vehicles.md), [exported vehicles](exported-vehicles.md), [the baseline](baseline.md), [beside HELICS](beside-helics.md) |
| Stepping | [Model exchange](model-exchange.md), [the solver's trials](solver-traces.md), [its course, and ice](solver-course.md), [The exact core](exact-core.md), [dataflow](dataflow.md), [long chains](long-chains.md), [steps without Python](convoys.md), [lockstep with many links](many-links.md), [units' steps, delays of 0 and events](ways-of-coupling.md), [tuning](tuning.md), [which units share a worker](grouping.md), [the native loop](native-loop.md), [refusing names in doubt](refusing-names.md), [reading FMUs by the standard](reading-fmus.md), [starting and ending](starting-and-ending.md), [a model's last bit](last-bit.md), [what an exchange costs](exchange-cost.md), [a guess's path through a host](host-path.md), [an answer's through a broker](broker-path.md), [a night's CPU and bytes](cpu-and-bytes.md), [what a round costs](cost-of-a-round.md), [where its time goes](where-the-time-goes.md), [that at 0.8.0](nights-of-0.8.0.md), [laggards first](laggards-first.md) |
| Scouts | [Newton's method for the whole loop](whole-loop-newton.md), [integers, slower tasks and false echoes](stepped-signals.md), [models that foretell](models-that-foretell.md), [last bits foretold](last-bits-foretold.md), [last night's rows](last-nights-rows.md), [declared resolutions](resolutions.md), [rounded loops and giving way](rounded-loops.md), [what each loop is worth](tuning-a-loop.md), [which groups go in a round](who-goes-when.md), [fork or rewind](scout-mechanisms.md), [rounds and guesses](scout-rounds.md), [the window](scout-window.md), [starved scouts](starved-scouts.md), [scouts must pay](scouts-must-pay.md), [coupling within a band](within.md), [its pace and cost](within-pace.md), [values that no band may blur](narrower-bands.md) |
| The log | [A lost majority is never continued](never-continued.md), [why runs stall without the directory](without-the-directory.md), [recovering into a new cluster](recover.md), [an archive that only grows](add-only-archive.md), [Our own or a borrowed one](log-own-or-borrowed.md), [elections](log-elections.md), [takeover](takeover.md), [sites](sites.md), [its store](log-store.md), [years of ended runs](years.md), [full disks and write-offs](full-disks-and-write-offs.md), [room on disks](room-on-disks.md), [lost data](lost-data.md), [losses that no broker can see](losses-nobody-can-see.md), [generations of stores](generations.md), [late admission](late-admission.md), [retention by running time](running-time.md), [the archive](archive.md), [the archive and restores](archive-and-restores.md), [trial restores](trial-restores.md), [who vouches for restarted brokers](doubt.md), [upgrades](upgrades.md) |
| Recovery | [Two copies](two-copies.md), [votes by host](votes-by-host.md), [trails](trails.md), [disputed probes](disputed-probes.md), [the wrong rows that remain](wrong-rows-that-remain.md), [one scheduler](one-scheduler.md), [a crowded host's death](crowded-death.md), [the run's clock](the-runs-clock.md), [why it is recorded](a-units-clock-is-recorded.md), [when an opening counts](when-an-opening-counts.md), [a unit's own memory](own-memory.md), [large blocks](large-blocks.md), [its addresses](addresses.md), [cold runners](cold-runners.md), [open models](open-models.md), [The runner and its images](runner.md), [drivers](driver.md), [a host's trouble](hosts-trouble.md), [Windows models](windows-models.md), [a supplier's replay](replay-for-suppliers.md), [recovery from images](recovery-from-images.md), [which are audited](audited-images.md), [snapshots and the vault](snapshots-and-vault.md), [confirming snapshots](confirming-snapshots.md), [saving only confirmed rows](confirmed-rows.md), [computing every run twice](computing-twice.md), [comparing before saving](comparing-before-saving.md), [what the fixes cost](cost-of-fixes.md), [what 0.7.0's rules cost](cost-of-the-rules.md), [pure groups once](pure.md), [checking reruns](checking-reruns.md), [an overloaded heir](heirs.md), [restoring real FMUs](restoring-real-fmus.md) |
| Load | [Starts and shares on a host](starts-and-shares.md), [fair shares](fair-shares.md), [pausing](pausing.md), [the cost of a campaign](cost-of-a-campaign.md), [a slow broker](a-slow-broker.md), [masters near their suppliers](near-masters.md), [hosts can leave](hosts-can-leave.md), [placement and moves](placement-and-moves.md), [sharing out cores](sharing-out-cores.md), [spreading masters](spreading.md), [too many runs](overload.md), [seats](seats.md), [quiet links](quiet-links.md), [many brokers](many-brokers.md), [tiny runs](tiny-runs.md), [the night](the-night.md), [nights with Newton](nights-with-newton.md) |
| Trust | [Private values](private-values.md), [current builds](current-builds.md), [Identity](identity.md), [the register](register.md), [keys can change](keys-can-change.md), [hosts can leave](hosts-can-leave.md), [boundaries](boundaries.md), [a customer's own models](own-models.md), [local variables](local-variables.md), [one policy for all hosts](policy-across-hosts.md), [closing is a record](closing-is-a-record.md), [the model library](model-library.md), [pins and proof](pins-and-proof.md), [an instance's files](own-files.md), [fixed paths and shared processes](confinement.md), [an instance's ports](fixed-ports.md), [namespaces in place of intercepted calls](own-namespaces.md), [the audit log](audit-log.md) |
| Connections | [The transport](transport.md), [how offers travel](offers.md), [a client that installs anywhere](portable-client.md), [plain HTTP](plain-http.md), [upgrades](upgrades.md), [a client's failover](client-failover.md), [late requests](late-requests.md), [the fleet's relay](relay.md) |
| Engineers' tools | [Variants](variants.md), [their layers](layers.md), [branches](branches.md), [sums and expressions](arithmetic.md), [inputs and batch names](inputs-and-batch-names.md), [their times at full size](engineers-timings.md), [stated times](stated-times.md), [Submission](submission.md), [drawing cases](sampling.md), [shared tables](shared-tables.md), [status](status.md), [forecasts](forecast.md), [why a run is slow](why-it-is-slow.md), [result files](result-files.md), [CSV](csv-reading.md), [units in headings](units-in-headings.md), [stated inputs](stated-inputs.md), [rounded times](rounded-times.md), [what a signal means](meaning.md), [SSP](ssp-import.md), [the dashboard](dashboard.md), [judging a night](judging.md), [tolerances](tolerances.md), [counting warnings](warnings.md) |
| Checking | [Steady tests](steady-tests.md), [the soak and the stated limits](soak.md), [A short manual](short-manual.md), [the size of the source and the time of the tests](size-of-the-source.md), [The whole-system simulator](whole-system-simulator.md), [the promises](checking-the-promises.md), [their list and latest results](promise-list.md), [making checks strict again](strict-checks.md), [documents that disagreed](documents-that-disagreed.md), [Windows models, the client, HTTP, replay and the dashboard](checking-reach.md), [old experiments](experiments/README.md) |
| Figures | [What the fixes of 0.8.0 cost](cost-of-the-fixes-of-0.8.0.md), [The closing timings of 0.7.0](figures/closing-timings-0.7.0.md), [The figures from before 0.7.0](figures/before-0.7.0.md), [The closing timings of 0.6.0](figures/closing-timings-0.6.0.md), [The figures at 0.6.0, in full](figures/in-full.md), [0.6.0 at full size](figures/at-full-size.md), [What the new rules of 0.6.0 cost](figures/cost-of-the-new-rules.md), [Power loss and images on separate machines](figures/power-loss-and-images.md), [What the fixes of 0.5.0 cost](figures/cost-of-the-fixes.md), [the closing timings of 0.4.0](figures/closing-timings.md), [one machine](figures/one-machine.md), [separate machines](figures/separate-machines.md), [earlier releases](figures/earlier-releases.md), [scouts](figures/scouts.md), [public FMUs and SSP](figures/public-fmus.md), [commands](figures/commands.md), [forecasts](figures/forecasts.md), [chaos and simulators](figures/promises.md), [log, vault, relay and models](figures/parts.md) |
