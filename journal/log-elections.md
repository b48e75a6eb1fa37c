# Elections that cost an idle log nothing

## The problem

A cluster has up to 4,000 live logs and far more ended ones. Raft's heartbeat for each log would be tens of
thousands of messages a second. Yet a dead broker's runs must save again in 2 s at the median, and 5 s at worst.

## The design

Brokers exchange heartbeats, and logs do not. A replica trusts its master until that broker dies, restarts or
resigns. A lost resignation would leave it trusting for ever, so envelopes are numbered, and a gap makes the
receiver ask again about that peer's logs.

Silence was first limited to 1.5 s; [takeover.md](takeover.md) says why it now follows the load. A closed connection shortens it to
0.3 s, and not to zero, so that a quick redial deposes nobody. The log's clock advances by at most 0.15 s a tick,
so a broker that was paused does not take all the others for dead.

`bench/log_failover.py`, 400 logs, three runs each, on an 8-core AMD EPYC virtual machine: a median of 0.36 to
0.59 s after SIGKILL and 1.55 to 1.80 s after SIGSTOP, and 1.86 s at worst. The survivors took 54 and 80 of the
134 logs; with 1,500 logs, 231 and 269 of 500.

## What failed

**Hand-over.** The resigning master was often the log's preferred one, so it stood at once and won the log back.
Everyone but the successor now waits a second.

**Waking every ended log at once.** An emptied broker needs an election for each log that it must refill. With
20,000 ended logs, three simulated brokers spent 10.8 s of CPU within 3 s, and one envelope took 0.65 s: enough,
at scale, to look dead. Such elections are now limited to 25 a tick, and the same 3 s cost 1.0 s.

**Sending news only to the living.** A master that took a peer for dead did not tell it of a resignation or a
removal. If that peer still heard the master, it saw no gap, and never asked. Three seeds in 100,100 showed it.

## The protocol in full

It is close to Raft, with pre-votes and joint consensus. A master's term is its **epoch**.

- **Durability.** A broker writes all its logs' changes in one transaction, for which rows wait up to 50 ms. No vote or acknowledgement leaves before all earlier changes are on disk.
- **Liveness** is judged for each peer, so an idle log costs nothing. Heartbeats go every 0.15 s, and carry only what has changed. A peer is dead 0.3 s after its connection closed, or after a silence of 0.8 to 3 s, by its recent load. Over 10 brokers, those that share no unfinished log beat once a second, and wait that much longer.
- **Elections.** A member votes only for a log as good as its own: by the last record's epoch, then by length. Members stand 0.6 s apart, in an order that spreads a dead master's logs. A master that cannot reach a majority resigns.
- **Replication.** About 8 MiB at most is on its way to a peer, and 128 MiB to all. Once every member holds a run's end, its log needs no master, and any member serves it.
- **Changing members** needs a majority of the old and of the new, and every newcomer.
- **Repair.** A record whose checksum fails is never shown, and is fetched from a peer. A **scrub** reads every saved record at 5 MB/s, and then rests 20 times as long, up to a day.

A broker on an old store has forgotten votes and acknowledgements, so it could help elect a master that lacks saved records.
It trusts its store only if its **witness** matches: a file in memory with the machine's boot id and the last commit's stamp.

Otherwise, all that it said before is void, and it asks its peers how far each of its logs had come. It takes part in a log once 2 of 2 other members
have answered, or 3 of 4 that are sound themselves. Its vote for a log shorter than they reported counts only if every member votes the same way.
