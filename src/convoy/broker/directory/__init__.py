"""The replicated directory of brokers, members, models and batches.

It is the sum of one log's `entries`. Any broker may propose one through `directory_log`, even twice. So only
`state` decides whether an entry takes effect, and it does so alike on every broker. Its parts are
`batch_records`, `identities` and `supplier_records`.

A broker reads the whole log at each start, so entries are never changed or removed. `overridden` and
`early_closings` read those that only earlier releases wrote.
"""
