# What a revocation voids

## The problem

A revocation must void all that a party had been given, and nothing that it is given later. That is a question of order, and
two clocks answered it ([bug 74](bugs/074-revocations-without-effect.md)). Brokers do not see all credentials being made: `convoy deploy` needs none of them,
and a restore makes them forget enrolments.

## Options

All were weighed on paper, and only the last three were built.

| Option | Outcome |
| --- | --- |
| Stamps from the brokers' median clock | All clocks can be wrong together, and a repeated join still gets a later stamp. |
| A list of keys alone | It misses a key whose enrolment a restore has undone, and one that was issued directly. |
| The directory's index in the certificate | After a restore the indexes are used again, so a lost enrolment passes for a later one. |
| Ban the name | No replaced machine or returning person could have its name back. |
| **A certificate names the revocations that it follows** | Chosen for invitations. It is void under any other revocation of its name, even one from a directory that never knew it. |
| **A list of keys** | Chosen for what was issued directly, or before 0.5.0. `deploy` gives the brokers its certificates, and a key that dials is recorded. |
| **A time** | Kept for the keys that are left. For a name of which no key was ever known it is "for ever". Otherwise it is the later of the brokers' and the operator's clocks. |

An unseen key from before a revocation and one from after it differ only in their stamps. So for `--all` the choice was between a clock, and
a company that `deploy` could never serve again. The clock stayed at first. Since [bug 726](bugs/726-a-revoked-name-returns-by-deploy.md) the time is always "for ever".

## Stored data

Old entries are applied by their old rules, so two people who had joined under one name both stay, and are revoked together. An old
revocation keeps its time and gains the keys that were enrolled before it, so one that had had no effect now has.

## Restores

`revoked.json` holds each revocation with its keys and invitations, and a broker proposes any that the directory lacks. When whole
machines are restored, only [outsiders](doubt.md) know. They show that an entry is missing, but not what it was: a revocation names people of
other companies. So an operator who accepts that loss must repeat it.

## What it costs

An invited party's certificate grows by about 100 bytes, and 13 for each revocation that it follows. A handshake has room for 150 of those, and then
the name is refused. Each directly issued key costs at most one entry in the directory.
