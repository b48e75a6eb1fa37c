"""Results from a plain loop on this machine, for someone who holds all of a scenario's FMUs.

`results` resolves the scenarios, and `process` computes each in a `child`, so that a crash costs only that
one. There `plain_loop` steps every unit alone. `in_runners` puts a unit in a runner if it would otherwise
have another clock or other memory than on a host, and `second_computation` checks that units repeat.
"""
