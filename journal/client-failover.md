# The client asks the next broker early, and starts fast

**The problem.** A paused or silently cut broker accepts a TCP connection, or seems to, and then says nothing. The link
gives up on a handshake after 5 s, so trying brokers in turn would make one `convoy status` in three take 5 s longer,
exactly when people are looking. The target for `status` is 0.3 s.

**Options.**

- In turn, with a short timeout. Not built: a handshake takes several round trips, so any timeout that is short enough
  fails a healthy broker 80 ms away.
- Dial all at once. Not built: 32 TLS handshakes for every command, mostly thrown away.
- Stagger: dial the next after a moment, without dropping the first, and send the request on the first link that opens.
  If that link then misses its keep-alive (0.75 s of silence), send the same request to the next broker too. Chosen.
  It is safe because every request is idempotent; a submission carries a random key.

The moment was first 0.15 s, which is half the target. It is now about 0.05 s, and grows with each dial that is under way, so
a distant client wastes one or two handshakes and no more. The worst of 12 `status` commands, by `bench/client.py faults`:

| One of three brokers is | Paused | Cut off | Dead |
| --- | --- | --- | --- |
| 0.15 s (`9c3d78b`) | 0.33 s | 0.31 s | 0.18 s |
| **0.05 s**, two runs (`bb3ba97`, `1575118`) | 0.27, 0.19 s | 0.22, 0.19 s | 0.21, 0.16 s |

A broker that is cut off from its peers but not from the client answers promptly and truthfully that it does not know
the saved step. Such an answer is kept while one more broker is asked, for at most 0.75 s.

The links live on a thread with its own event loop. `asyncio.run` for each call would fail inside a notebook, and would
pay a handshake for every page of rows.

**Start-up.** The command imports only the module of the command that was asked for. With that done `status` still took
0.33 CPU-seconds, and `-X importtime` showed why: recent versions of typer import pydantic to convert arguments.

| typer | `status`, CPU | Peak memory |
| --- | --- | --- |
| 0.36.0 | 0.33 s | 51 MB |
| 0.27.3 | 0.22 s | 43 MB |

Every host agent starts through the same command and keeps that memory, so typer is held at 0.27. Tables are padded by
hand, and rich is imported only for the live display: importing its tables took 0.07 s, and it wraps or cuts the ids
that people copy. A test fails if `status` imports any of the heavy libraries.
