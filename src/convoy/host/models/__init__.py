"""Takes in the owner's FMUs, offers them, and keeps the builds that runs pin.

`library` follows the owner's folder. It has each new file hashed, unpacked and probed by a `preparer`
process, so that the agent never loads a model. Until that has passed, the previous build stays on offer. A
broker asks which builds are still the owner's files as it accepts a batch, so that such runs can say so.

`on_offer` and `offering` turn prepared builds into interfaces, narrowed to what the policy publishes, and
check each request against those. A replaced build is kept while `pins` says that a run needs it.
`vault_sync` copies builds to the vault, from which another host can fetch one that it never had.
"""
