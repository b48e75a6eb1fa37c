# The dashboard: where its work runs, and how a browser gets in

The figures are from `bench/dashboard.py`, on 6 cores of a machine with a load of 60 to 120.

## Where the work runs

A broker's event loop masters live runs, so every millisecond that a page takes there is added to their round trips.
The bench measures the longest turn of that loop in CPU time, because wall time on a shared machine said more about
the neighbours than about the code. Its floor, a static file over a new TLS connection, is 2.4 ms.

| Work | Inside the broker: time, longest turn | In a child process, by small pages |
| --- | --- | --- |
| Status of 400 open runs | 35 ms, 6.2 ms | 106 ms, 3.1 ms |
| Status of 4,000 open runs | 293 ms, 28 ms | 1,026 ms, 23 ms |
| The rows of a full run | 96 ms, 9.5 ms (only unpacking, 2 MB pages) | 337 ms, 2.6 ms (with decimation and importing numpy) |

The first column is the bench's `/inside/` pages. It is three times quicker to answer, and it is flattered: it does no
summary, no decimation and no download. I chose the child, the analyst:

- Its turns stay near the floor. Importing pyarrow, or writing 92 MB of CSV, cannot be cut into slices at all.
- Its 217 MB go back to the system when nobody looks, and if it is killed no run notices.
- It runs the client's blocking API unchanged (`Result`, `forecast`, `overview`) over a socket pair.
- It holds no key. The broker asks each question in the name of the request's user, so the broker's own check is the
  only one, and the analyst's caches are read only after such a question has succeeded.

Threads in the broker were not tried: decoding holds the GIL, and the memory would stay.

The 23 ms at 4,000 runs looked like a failure of the paging. Timing the broker's calls showed its own tick at 8 to
24 ms with 1,333 queued runs each, with or without a viewer, and one young garbage collection of 13 ms. A repeat gave
7.5 ms as the median. So that row does not tell the designs apart.

### Pages of status

I first kept two or three pages open at a time (829 ms for 4,000 runs with three). On a fleet that was saturated with stepping, the
page was still empty after 1.8 s, since each page costs several turns of three busy brokers. Worse, a broker without a
majority waits 1 s before it answers a page, which would make 40 s. Now a page sets out every 12 ms, whether or not
the last has come back. That costs an idle cluster time (ended runs: 420 ms before, 998 ms now, once), and bounds the bad case.

### Rows

A saved row comes whole, so the first plot of a run pays for all its signals. Keeping the others too makes the next
signals cost 43 ms for 24, against 337 ms. They lie in a cache of their own, so that a scan of a large run cannot push out what
is on the screen. A pyramid of precomputed extremes was not built: 180,000 rows reduce in a few milliseconds.

## Logging in

Sessions in the directory would be a replicated write for each login, and would not work without a majority, which
is when people look. A shared secret would need a place and a rotation. Brokers and users already have certified
keys, so the user signs the link and the broker signs the cookie. Only sessions that were [signed out](bugs/080-dashboard-session.md) are stored.

A link is for one broker and one start of it, so that "works once" needs neither agreement between brokers nor a disk.

## The private authority

| Option | Why not |
| --- | --- |
| Click through the warning | Teaches people to do so, checks nothing, and is needed again for each broker. |
| Install `ca.pem` | It has no name constraints, and every broker holds its key: a broker could pose as the user's bank. |
| Start Chromium with the broker's key pinned | One browser only. |
| A local port that leads to a broker | Chosen. |

The local port also takes the profile's proxy, and since the cookie is good on any broker, it carries an open page
through the death of one. It adds no credentials, so other users of that machine gain nothing from it. Its name is
`convoy.localhost` because cookies ignore ports, and any program on `localhost` would be sent this one. Chromium keeps
a `Secure` cookie there.

## What the screenshots changed

- A live plot first spanned the whole run, so a young run was a sliver at the left edge. The axis now grows in jumps.
- Laying a loop out along its direction, as for a chain, gave a 14-unit vehicle 10 layers, which ran off the
  screen. A loop now grows from its busiest group, with edges pointing up or down (7 layers), and two opposite arrows
  are one line.

## Plots and signing in, in full

Verdicts and their counts are those of `convoy report`. A run that is under way is judged too, on rows that are up to 30 s
old. The address holds the view, so it can be sent to a colleague. When an answer is 3 s overdue, the page dims and says how old it is.
The first page turns to each new batch, and never to an older one.

Plots draw the least and greatest of each few rows, so a spike stays visible, and zoom down to every row. They cannot
show text; downloads are exact, and are named `NAME.partial.csv` or the like unless the run has finished. A **baseline** is another run, drawn behind each one, with what changed. Choose it, or let
**Last night** take the run that [`convoy compare`](../docs/cli.md#compare-and-rerun) would. If its signal has another unit or other
items, that is only in the legend.

- The link is signed with your key, and works once, for 5 minutes or until its broker restarts. Its token reaches no proxy or
  log. The browser gets it from a private file in `TMPDIR`; if yours cannot read that, as a Snap may not, paste the link.
- It becomes an `HttpOnly`, `Secure`, `SameSite=Strict` cookie for 24 hours. `convoy revoke` voids that, and so does
  **Sign out**, for every copy, once a majority of the brokers answers. Both end its downloads.
- A customer sees its company's runs and its suppliers' load. An operator sees all. A host cannot sign in.
