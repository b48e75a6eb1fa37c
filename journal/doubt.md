# Who may vouch for brokers that have restarted

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

## The problem

Brokers that were restored together, or written off together, are a consistent cluster. After a power cut they look just the same. Somebody outside must tell the
cases apart, and [a fixed wait for the hosts](lost-data.md) failed whenever the hosts came later ([bug 8](bugs/008-restores-go-unnoticed.md), [bug 9](bugs/009-written-off-brokers-swallow-a-batch.md)).

## Options

| Who ends the wait | Outcome |
| --- | --- |
| A timer | The bug. |
| Any host or client that shows a receipt | The first design. Rejected on paper: the revoked member of bug 8 has a receipt from before the backup, and would vouch for itself. So would an idle client, or a host that had been off. |
| A host whose receipt is as new as the broker's directory | Rejected on paper. After a true power cut the last entry may be on no receipt, so that nobody could vouch. And a host that died just after the backup still passes. |
| Every host, or every supplier | Rejected: one supplier's outage would need an operator after every power cut. |
| Half of the hosts | Rejected: of two hosts, the stale one would do. |
| **More than half of the hosts** | Chosen. To mislead it, most hosts must have been away since the backup. |
| **An operator** | Chosen as the way out. It is the command that accepts a loss, since the risk is the same. It needs [a code from a broker's machine](bugs/233-a-revoked-operator-after-a-restore.md). |

Brokers vouch for each other only by answering a fresh question. A heartbeat may have lain in a socket throughout a pause.

The known hosts are those whose terms are in the directory, so nothing new is stored. Hosts that were retired and never revoked count as missing.

Operators are in doubt as customers are, but for `broker list` and `override` ([bug 231](bugs/231-operators-served-in-doubt.md)).
A broker that ran on vouches for restored ones, so it also tells them what they had claimed ([bug 236](bugs/236-survivors-vouch-for-a-restore.md)).

## What it costs

| Fault | Customers wait |
| --- | --- |
| One broker restarts or reboots | For one question to a peer. It was 2.5 s after a reboot. |
| All restart with their witnesses | For one question to each. |
| Most reboot, with the hosts up | 1.25 s after most hosts have dialled. It was 2.5 s from the start. |
| Most reboot, with most hosts down | Until those return, or an operator vouches. They were served, rightly or not. |

Runs do not wait: they need their hosts, and those bring their receipts.

## Wrong guesses

- That `/health` could show the doubt. A fleet waits for healthy brokers before it revokes dropped hosts, and a load balancer would keep out the very hosts that end it.
- That gating requests once, on arrival, would do. A broker without a majority must still say `stalled`, and the majority can return while a request waits. The gate is passed again after catching up.

## Losses and doubt in full

Any of these halts every log, through any restart, so that no copy is overwritten before an operator decides.

| Evidence | Who has it |
| --- | --- |
| Most of a log's members have empty or old stores at once | Their witnesses, the count in `commits` beside their credentials, or peers, which store each other's counts |
| Every broker lacks a saved record, or another was saved in its place | A replica, a host or a client |
| The directory has a run that no broker holds | The directory's master |
| A run has begun, and the directory lacks its batch or its [admission](late-admission.md#the-stages) | Its replicas |

Hosts and clients know from **receipts**, which they keep beside their credentials and show whenever they dial. A receipt is signed, and has the position and hash of the directory's last record.
A host's also has the positions of its supplier's 32 latest runs, and of any four latest under keyed hashes of their ids.

An **override** accepts a loss, or writes brokers off. Each log then goes on from the best copy on the brokers that are left, so all of those must be up.
What restored brokers wrote while still in doubt gives way to a store with saved records that they lack.
After a write-off, a log needs a majority or all its surviving members, whichever is fewer. A write-off excuses missing records only in the logs that it put at risk.

Brokers that were restored together agree with each other, as do brokers that were written off together. So a broker is **in doubt** when it starts,
and after 3 s in which it was paused, or heard neither a majority nor any host. It then answers only `broker list` and `override`, and expires no batch, until one of these holds:

- A broker that is not in doubt has answered it.
- Every broker has answered, and at most a minority of one log's members started without a witness.
- Most hosts that have offered models, and are not revoked, gone by `leave` or short-lived, have been heard for 1.25 s and have shown no loss. With no such host, it waits 2.5 s.
  No host counts while a broker of a [parted history](../docs/log.md) is up. Nor does one that has lost its receipts, or got its last in another history, and one from 0.4.0 or earlier without any is not waited for.
- [An operator has vouched](../docs/operating.md#backup-and-restore).

A client's receipt ends no doubt, as the client may have been idle since the backup.
