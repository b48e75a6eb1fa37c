# 392. Two emptied brokers were not counted, as they heard each other first

**How it showed.** `test_one_override_ends_a_halt` failed after a change of timing. Over 60 seeds, two emptied brokers of three did not halt the cluster in 4 before that change,
and in 10 after it. The logs went on from the third, which might have lagged.

**Cause.** Brokers that are not founders know of no log when their disks are empty. Each merged from the other, found nothing to wait for, and stopped counting as forgetful before the survivor had dialled.

**Fix.** A broker stays forgetful until it has listened for all brokers, and until it hears one that remembers, has merged from every broker, or is itself a member of the directory.

**What failed.** Without the second of those, the last survivor of an override stayed forgetful until it led the directory alone, and then halted in vain (seed 80112 of `sim.write_offs`).

**Cost.** Beside a dead broker, an emptied one counts as forgetful for up to 3 s longer.

**Test.** `test_emptied_newcomers_that_hear_each_other_before_the_survivor_halt_too` in `tests/broker/upkeep/test_membership.py`.
