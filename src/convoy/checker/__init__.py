"""Tests a record of what clients sent and got against the promises. It imports nothing else of Convoy.

A `record` is a folder of `events`. `verdict` puts it through every rule: `bits` compares each row with that
of `lockstep`, a plain loop of FMPy calls written from the manual. `statuses` and `history` need no list of
faults. `outages` wants each wait excused by a fault, and `aftermath` wants all well once they are healed.

A run's `saved_step` must keep advancing. Its `computed_step` counts instead only where it may lack a second
copy: under a limit on seats, or after a fault on one of its suppliers' hosts. If all models are pure, only a
worker's fault counts.
"""
