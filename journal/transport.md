# The transport

## The problem

A night stepped plainly is about 150,000 small messages a second, mixed with blocks of 100 kB and records of
up to 64 MB. Hosts can only dial out, often through an HTTP proxy. Steps and heartbeats share each connection
with replays, on links of about 200 Mbit/s.

## The library

Measured before there was a product, with mutual TLS on one core; the script was not kept.

| | Round trips/s, 200 B, 1 and 16 in flight | MB/s, 64 kB |
| --- | --- | --- |
| picows on uvloop | 89k, 113k | 793 |
| asyncio streams | 46k, 89k | 680 |
| aiohttp | 34k, 35k | 587 |
| websockets | 28k | |
| grpc.aio | 15k | |

picows was fastest, and speaks HTTP CONNECT. Raw streams were close, but a proxy that inspects TLS expects HTTP.

## Batching

`python bench/links.py`, on an idle 32-core AMD EPYC virtual machine, medians of three runs. CPU is one
side's, to receive a message and send one.

| Message | In flight | Round trips/s | CPU |
| --- | --- | --- | --- |
| 200 B | 1 | 4,800 | 100 µs |
| 200 B | 64 | 192,000 | 2.5 µs |
| 100 kB | 4 | 2,800 | 341 µs |

A frame costs far more than a message, so all that is sent in one turn of the loop goes as one MessagePack
array, decoded in one call. Most of the 100 µs seems to be the price of waking an idle virtual CPU: the same
line read 17 µs on a machine whose cores were all busy. 200 hosts dialling one broker at once, all from one
process, connect in 1.1 s.

## Steps behind bulk

What a small message waits beyond the 60 ms round trip, while 4 MB of bulk is queued on a 200 Mbit/s line:

| | Median | 99th percentile |
| --- | --- | --- |
| One queue | 227 ms | 248 ms |
| Two lanes, cut into 32 kB pieces | 143 ms | 169 ms |
| Two lanes, and `TCP_NOTSENT_LOWAT` of 64 kB | 8 ms | 10 ms |

Lanes alone do little, because the kernel takes megabytes that nothing can then overtake. A second
connection for bulk was not tried: it doubles the connections, and needs its own ordering and liveness.
Pieces also let picows keep one small frame limit, while the limit on a message follows the sender's role.

## Silence

A clock cannot tell a silent peer from our own pause: after SIGCONT every link would look dead at once. So
silence is counted in ticks of a timer, and a late tick counts as one. That also keeps clock reads off the
path of a frame. picows's automatic ping goes by the clock, so it is off.

## Plain HTTPS on the same port

picows can answer a plain GET, but only from a callback that cannot wait, and metrics must wait for the
broker's core. So a small protocol reads the request first, and either parses it with h11 or hands the
connection to picows. That uses picows's `WSProtocol` class, which is not in its documented API; hence the
upper bound on its version.

## What went wrong

aiofastnet 1.2 reports a peer that hangs up during the TLS handshake as a program error, with an exception
class where an instance belongs, which then breaks `logging`. Any port probe caused it. The record is filtered.
