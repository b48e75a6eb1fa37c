"""`convoy broker recover`: the first stores of a new cluster, from whatever is left of an old one.

It runs with no broker, and only reads its sources. Those are brokers' stores of any age (`old_store`,
`replicas`) and archives (`sources`). `old_directory` gathers from them which batches there were, whose each
was, and what was deleted. Nothing else of the old directory is taken: no key, token, member or setting.

`recovery` then takes one batch at a time. Sources of different ages hold different versions of a run, and
the fullest is taken whole, so rows of two versions are never joined. An archived batch is copied file by
file into the new cluster's archive, unless a store has a fuller version of one of its runs. Any other batch
becomes logs, which `new_stores` writes as if the new brokers had saved them. Those brokers need no code of
their own for this: they start, find runs that have no copies on any host, and place them.

`convoy.fleet.recovering` makes the new identity and the brokers' files. See journal/recover.md.
"""
