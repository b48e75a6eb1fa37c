# A request has one outcome, however late a copy of it arrives

**The problem.** [The client's failover](client-failover.md) sends a request to a second broker when the first goes quiet,
and called that safe "because every request is idempotent". That was the wrong guess. Idempotent means that doing it twice
in a row equals doing it once. It says nothing of a copy that arrives after the world has changed.

On a fleet of three brokers: submit, pause the broker that the client is linked to, ask to delete the running batch. The
second broker refuses. Cancel the batch, and wake the first broker: it finds an ended batch, and deletes it. In the same
way a refused batch was accepted later, and an old retention setting came back. The system simulator had even met the
second of these, and excused it in a comment: "one try of a batch may have been refused, and a slower one accepted".

**Options.** Only the last was built; the others fail on paper.

| Option | Why not |
| --- | --- |
| Send a change to one broker only | A paused broker then costs the whole timeout, and the user's own retry is a second copy anyway. |
| Withdraw the first copy over its link | The withdrawal waits behind the copy, in the same paused broker. |
| A deadline on each request | It rests on the client's clock, and a broker can be paused between testing it and acting. |
| An id, with successes remembered | It stops repeats. But a refusal leaves no trace, which was the very case. |
| An id, with refusals remembered too | Right for answered requests. One that timed out can still undo the user's next. |
| **A ticket: an id and the directory's version** | Chosen. |

**How it works.** The client asks any broker for a ticket, and puts it on every copy. A broker works out the request's effect
or refusal without changing anything, and proposes that as one directory entry. Applying the entry is the only step that
decides, and it runs the same on every broker:

- The first entry for a ticket counts. Every broker answers from it.
- A ticket is void if another request on its subject (a batch, a key, a setting, a company's members) was decided after
  it was issued. A caller who is still there takes a new ticket, unseen. A copy that nobody waits for dies.
- The last 100,000 outcomes are kept. The version tells a forgotten ticket from a new one, so forgetting is safe.

**What it costs.** One more round trip to a broker for each change, and one small entry for each refusal. Changes on one
subject go one at a time. `cancel` now needs the directory's majority, where the run's own was enough. In return it is
durable: whoever leads the run later ends it, and its entry names who asked.

**Two cases apart.**

- An override exists for when the directory has no majority. Its ticket is decided by the broker that issued it, in memory,
  within 10 s on that broker's own clock. Other brokers neither grant nor refuse it.
- The retention chore has no caller, but had the same flaw: a master that is paused between its test and its proposal deletes under
  a setting that is gone. Its entry now names the setting, and is void under another. Tickets would not do here, as a long
  series of expiries would keep voiding the operator's attempt to switch them off.

Enrolment is part of the handshake, and has [a ticket of its own kind](bugs/118-enrolment-had-no-ticket.md).

**How it is checked.** The system simulator holds back a copy of half of all changes for up to 12 s, deletes batches that are
still running, and changes the retention. All answers to one ticket must agree. With tickets planted out, it fails. `convoy chaos`
keeps each refused deletion until its batch has ended, and then delivers it.

**`last` and names.** `last` was the company's newest batch, so a nightly script exported a colleague's trial. It is now the
asker's own, and a broker without a majority no longer guesses it. Batches from before names were recorded are nobody's:
counting them as everybody's would have kept the fault for one more night. A name was `USER-HOSTNAME`, which is the same in
any two containers. Refusing a taken name was rejected, since a person who renews expired credentials wants theirs back, and
the brokers do not know the names that `convoy deploy` made. The default has 32 random bits instead.
