"""The exact core: promises 1 to 3 rest on this package alone. It knows no host, copy or clock.

Each group has *marks* (`marks`). Each is the last step that...

    proven    is known to be lockstep's, from real units or scouts. It feeds the stage's other groups.
    real      its real units have sent.
    checked   it took on the right inputs, by their digest.
    released  every group of the stage has checked. Only these rows feed later stages or second copies.
    agreed    two copies have given.
    saved     all groups have agreed, and a majority of the run's replicas has fsynced.

`run` moves the marks, and `sheet` holds the rows between them. `proof` decides which scouted rows are proven,
or `bands` in a coupled run. `votes` counts the hosts that have given a row.
"""
