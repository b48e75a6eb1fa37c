"""Checks a scenario against the models on offer, and makes its plan.

Start at `resolver._resolve`. It finds each unit's build, settles every parameter and input (`inputs`), and
gives each unit a group and each signal its cells (`layout`). Only then can `checks` and `stop_conditions`
turn the names in a scenario's rules into cells. `cases` spares most of that for a sweep's later cases.

Other modules only read finished plans. `unresolve` gives the scenario back for a rerun, `settings` says what
tells a batch's runs apart, and `agreement` up to which step two plans give the same rows.
"""
