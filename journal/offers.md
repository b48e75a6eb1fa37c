# How offers travel

An offer may have 256 MiB of interfaces, and changes with every file and every edit of a policy. Sending it whole caused bugs 660, 727 and 963.

## The design

- A broker sends `OfferHeard` for each `Offer` and `Interfaces`. Whole offers in parts, which older peers needed, went with [protocol 6](bugs/2223-messages-changed-under-one-protocol-number.md).
- An `Offer` still lists every build, so it stays one atomic replacement, and nothing can drift. But an interface that this connection has carried is only named, in about 250 bytes.
- New interfaces of under 1 MiB go in the offer. More go ahead of it, encoded, one message at a time. They wait at the broker in a line of their supplier's, which shares time with the runs' lines.
- The broker looks the bytes up among those that it holds of that supplier, so a second host's copy is not decoded. The directory shares the same object.
- Each supplier has 1 GiB: its different interfaces, their outputs' names, and 1 KiB for each model on each host. A model past that is left out, and `convoy host status` says so.
  Its host asks about room every 2 s, and sends it again only once it fits.
- A resolver gets a catalogue of up to 2 MiB whole. Of a larger one it gets the names, and says which it needs.

## Options

Only the chosen one was built and measured, in the file of bug 963.

| Option | Why not |
| --- | --- |
| Judge faster | Tried first: 26 s became 6. The cost still grew with the number of changes times the size of the offer. |
| Offer only once all files are prepared | One slow probe would keep all models off offer, and a later change would cost as much as before. |
| Send additions and removals | Both ends must then agree on a history. The list of names is small. |
| List hashes, and let the broker ask for what it lacks | It also saves the bytes of a second host and of a new connection. But the broker must hold back an offer, and with it a closing, until the answers come, or keep track of half-known models. |
| A capability for the new messages | The brokers would adopt it, and then turn older ones away, for something that concerns one link. |
| One limit for all suppliers | The first to connect takes it all, unless offers that runs depend on are thrown out later. The operator invites each supplier, so the sum is known. |

## What remains

The limit counts interfaces and listings. A host's policy has a limit of its own, and so has what the directory remembers of a supplier. An interface that terms narrow is held up to twice more.
The names of a lost host's outputs stay for a day, outside the limit. Each new connection carries all its host's interfaces once.
