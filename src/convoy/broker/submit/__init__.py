"""Resolves submitted scenarios, and saves them as one batch.

`submission` leads a batch from the request to the directory's entry that commits it. `resolving` turns its
scenarios into jobs. As the sender chooses how much work that is, it runs in a `resolver_process`.
"""
