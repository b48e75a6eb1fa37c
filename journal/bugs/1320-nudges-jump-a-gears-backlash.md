# 1320. Nudges jump a gear's backlash, and status blames last bits

**How it showed.** The slowest of 40 systems from `experiments/other_plants.py` (seed 1, number 18) makes 8.5 steps a round trip. Status says `last bits` of the gear's torque.
With every signal rounded to 2^-36, 2^-24 or 2^-16 it makes 7 to 8.3, and status asks for a coarser resolution. It is not chaotic: a change of 1e-14 stays under 1e-12 for 15,000 steps.

**Cause, in part.** A nudge is 0.1% of its input's range, or 1% with resolutions. The two shafts turn through many radians, and the teeth bend by about 0.01. So nudges lift the teeth off,
and the fit gets the wrong stiffness: 27 and -24 for 40 and -40, in `test_a_gear_with_backlash_is_fitted_on_the_flank_that_it_rests_on`. Status has no cause for a model that fits badly.

With nudges of 1e-6, for 15,000 steps, it made 12.5 for 7.2, and 18 for 7.2 when rounded. A drive without backlash makes 55 to 64 when rounded, so something else holds it back too.

**Open.** A scout might shrink its nudges while its fits are unclean, and status might name a signal whose models are not trusted.
