"""The runs that a broker holds: their logs, budgets, status and rows.

`local_runs` takes a run from an empty log to a master: it saves the job, waits for room in `memory_budget`
and for the tables in `table_store`, and then leads it.

Any broker can be asked about any run. `status` asks all the others, which answer in `local_status`, and
believes only a saved end or a proven master. `reading` serves saved rows from any replica, or the archive.
"""
