"""What a plan means, apart from stepping: initialisation, stops and the sampling of tables.

Masters, hosts and `convoy reference` must get the same bits, so all use this code. It does no I/O.

`initialisation` passes values round until they settle, and `init_search` looks for a start that difficult
models accept. `stop_watch` finds the row at which a stop ends a run. `table_sampling` gives a table's row for
any step, and refuses a table that does not cover the run or whose held values lie between its steps.
`wiring`, which only the reference and clients use, works out inputs from rows.
"""
