"""Hosts, admission, seats and moves.

Each broker chooses from its own view of the suppliers' `hosts`, and a host may still refuse. The broker that
accepts a batch deals its groups out (`dealing`), and runs that start later go to their master's
`home_hosts`. Other copies go to the best of a few hosts (`drawing`), and `moves` takes copies off a host on
which work waits.

A run first waits for its broker's `admission`, and for all of its seats (`seat_queue`, `seat_owners`).
"""
