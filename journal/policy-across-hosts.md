# One policy for all of a supplier's hosts

This is the design up to 0.5.0. [Closing is a record](closing-is-a-record.md) keeps its statements, and changes what lifts a limit.

## The problem

A model was open to every invited company until its owner said otherwise, and each host had a policy of its own. A
second host that was joined as the guide said offered the same file with no limits. The catalogue took the version that
most hosts offered, so a restricted model and its hidden parameters came back without a word. A change also needed a
restart, so closing a model cost every other run on the host a rebuild.

## Options

None of these was a matter of speed, so they were compared by the faults that each survives. Only the last was built.

| Option | Fails when |
| --- | --- |
| Brokers intersect the offers of connected hosts | The strict host is down: the lax one reopens the model. A host that is still probing the file has no offer yet. |
| Brokers keep the strictest interface ever seen | Nothing can open a model again, and lists of names say nothing of a new version's variables. |
| One policy file in the vault | The default vault is private to a host, which is just the case of the second host. A vault may also be down. |
| The policy lives at the brokers only | A host must not trust a broker to have checked. Running units would not hear of a change. |
| Each host states its terms, the directory keeps them, and brokers and hosts both apply all of them | A retired host binds the others until it is revoked. |

## Details that matter

- **Terms are patterns, for each model that the host holds or names.** They come from the folder's listing, so a broken
  or unprobed file still counts. `[defaults]` does not bind models that the host lacks: two departments of one supplier
  may serve different customers.
- **Terms from elsewhere only narrow.** A host takes the union of what its brokers say, so one that lags cannot lift a
  limit, and none can go beyond the host's own file.
- **A host offers nothing until a broker has spoken.** That first message has the others' terms, so a lax host does not
  show hidden start values even to the brokers.
- **Revisions, not clocks.** Any broker may record a statement, since a host may be cut off from the directory's master.
  The first plan ordered them by the host's clock, but a clock that is set back would then keep an old, lax policy in
  force. A host that hears of a different statement of its own, from before its disk was emptied, counts past it.
- **A revocation leaves an empty statement far ahead in revisions,** so that a late entry cannot bring the terms back.
- **The file counts once it is read twice alike.** An editor's half-written file can be valid TOML that lacks the last
  `[policy.MODEL]`.
- **A misspelt `[policy.MODEL]` closes the model that it resembles.** It was only reported, while the model went out with
  all its outputs. Closing every model for any table without a file would break hosts that share one `host.toml`, and so
  would taking `cells2` for `cells`, so names must be alike and have the same digits.

The price is that one careless host closes a model for all: its runs stall, and `host check` names the host. That costs
time, where the other mistake cannot be undone.

## AWS variables

obstore builds every client from the environment and then applies its arguments. Giving `endpoint` was not enough:
`AWS_ENDPOINT_URL_S3` is another key, which wins, and `AWS_SESSION_TOKEN` went along with the file's keys. Overriding key
by key would miss the next variable that the library learns. So all are hidden from native code while the client is made.
