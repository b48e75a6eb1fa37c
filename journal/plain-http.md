# Plain HTTP

**The problem.** MATLAB and CI servers cannot be expected to hold a key and speak our WebSocket. They can all send HTTPS with a header.

**What was built.** `/v1` is a thin layer. The dashboard's process answers its GETs, with the calls of the Python API. A submission becomes the client's own `Submit`, with a ticket, so all checks, limits and the idempotency key are the same code.
The OpenAPI description is made from the answers' types. The options below were weighed by reasoning.

| Question | Not chosen | Why |
| --- | --- | --- |
| Where does it run? | A gateway that each customer starts | That is the installation which these users cannot make. |
| What is a token? | A signed pass, like the dashboard's cookie | Nobody could list them, and each is 2 kB. The directory holds a hash instead, and a broker catches up before it believes one. |
| What is sent? | Scenarios as JSON | Tables, sweeps and units would have to be read by each caller. A form of the same files needs only curl. |

## Reading a customer's files on a broker

A scenario names other files, and `file = "../credentials/key.pem"` must find nothing. Every name passes `toml_file.beside`, where the upload's process allows only the files that were sent.
Matching by file name spares callers their folders. But `a/cycle.csv` and `b/cycle.csv` would then silently be one table, so each name may stand for one path only.

Only TOML and text are read. The readers of MDF, MAT and workbooks are large native libraries, which should not meet strangers' bytes beside the intermediate's key. They could follow once that process is confined.
It lives for one request, with 2 GiB and 100 s, and each company has one at a time on each broker. A body is read only after its token has been checked.

A key that was given twice in an address kept only its last value, so `signals=a&signals=b` would have dropped a column. That is refused, as are unknown keys.

## Two limits that the client lacks

Both stay in 0.6.0. Other formats wait for that confinement: a workbook too is parsed by libxml2, and models' confinement limits writing, not reading.
A result is written whole to the broker's temporary folder before it is sent, so that a failure gives an error and never a short file. That is why it has a limit, and its refusal says how many rows fit.

## Figures

By curl's own clock, once each, on a fleet that shared two cores of a busy machine.

| Request | Seconds |
| --- | --- |
| Submit 1 scenario; 400 | 0.40; 1.6 |
| Status of 1 run, as the first request; later ones | 0.32; 0.02 |
| Status of 400 runs that are starting | 0.79 |
| 30,001 rows as 10 MB of CSV, the same bytes as `convoy results` gives; as Parquet | 0.26; 0.09 |
| Unpacking a form with a table of 64 MB; with 79 million empty lines | 3.7; 36 |

The last shows that Python's `email` parser works line by line. It is linear, and holds up only that company's uploads, so we added no library for it.
