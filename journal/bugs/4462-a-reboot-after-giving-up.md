# 4462: a reboot just after `give-up` needs `vouch` (a limit)

**Reported.** A broker crashed just after `convoy broker give-up`, and the one that was given up stayed `leaving`.

**Tried.** In the simulator, with five brokers, one or two were given up, and a survivor was killed up to 2 s later. With its witness, as after a crash of the process, the removal ended by itself in 24 of 24 seeds.
Without, as after a reboot, it waited in 6 of 6, and `convoy broker list` said to run `convoy broker vouch`.

**Why it stays.** A log's members are then one that is gone, one that cannot prove its disk, and one that may lag. If the second has been restored, the newest saved rows are on none of them.
The operator accepted the loss that `give-up` described, which was reckoned while that disk was known to be current. Going on unasked could lose more, in silence.
