# Each company upgrades when it likes

**The problem.** Three of the first four upgrades changed the protocol. Old and new refused each other, so all runs stalled until the last of 14 suppliers had followed.

**The rule.** From 0.6.0 the protocol's number never changes. A party announces its version and capabilities in the handshake, and skips fields, messages and kinds of frame that it does not know.
An addition that changes a meaning is marked in its type with a capability. `capabilities.needs` finds the marks that a value uses, so no list is kept by hand.

| Who could misread it | What stops that |
| --- | --- |
| A broker, given a request or a batch | They carry their `needs`, and are refused until the directory has `Adopted` those. |
| A broker, reading the directory | A marked entry cannot be proposed before that. One that meets an `Adopted` which it lacks reads no further, and exits. |
| A broker, taking a run over | A run is led only once its batch is committed, which follows the `Adopted` in the same log. |
| A broker, given a newer host's model | The interface carries its `needs` in a field that every release keeps, and no run of it is accepted before they are adopted. |
| A host | Each unit carries its `needs`. A host that lacks one does not count as offering the model, which placement, moves, takeovers and recoveries all ask. |
| A host, given a snapshot | A snapshot names its group by the encoded specification, which holds those `needs`. |
| A client, reading a job | The plan carries its `needs`, and the client refuses it. A `rerun` would drop the field otherwise. |

The directory's master proposes `Adopted` once it has a link to every broker and each has announced the capability. A broker that is down counts as lacking it.

| Option | Why not |
| --- | --- |
| A range of protocol versions, with a branch for each | Every release would keep code for its ancestors, and every pair would need a test. |
| Refusing unknown fields | Safe, but then a new figure in a heartbeat needs a joint upgrade. |
| Announcing in heartbeats or offers | It costs bytes for ever, and leaves a moment in which a restarted party is taken for its earlier self. A link is one process. |
| An operator's command to adopt | It would allow a later rollback, but is one more chore to forget. Keep one broker on the old release for as long as you may want to go back. |
| Skipping unknown messages from anyone | A peer of the same release that speaks out of its role has a bug, and should still lose its link. |

**A wrong guess.** We first guarded only what flows towards hosts. But a supplier may upgrade first, and an old broker encodes its interfaces again without the fields that it does not know.

**What is left to people.** A test compares all types with [the released ones](../tests/releases/schema.txt), and refuses any change but an addition. It cannot tell whether a new field changes a meaning.
Nor does it see inside packed rows, snapshots or the vault. A marked field in another message, such as a host's terms or a record of a run, needs its sender to look at `link.software` or `directory.adopted`.

**Tests.** `tests/releases/next_build.py` makes a later release by patching this one, and `test_rolling.py` upgrades a fleet to it.
