"""Settles what each of a unit's parameters and inputs gets, against its model's interface in `catalogue`.

`assignment` reads the values under `parameters`, `wiring` checks each connection's ends, types and units, and
`events` checks what overrides an input for a while.
"""
