# 493: Signals in raw CAN frames were misread

**How it showed.** A signed byte that straddled two fed -5 as 251. J1939's "not available" ran as a speed of 255.996, and two senders of one
parameter group were merged. A frame with a 29-bit id passed for its 11-bit namesake, and a short frame gave its padding. `SNA`, named by the
bits of a signed code, was fed. Release 0.4.0 did the same. Found by a tester (a model) of the clients.

**Cause.** asammdf's decoding was trusted. It also only logs its errors.

**Fix.** `bus_frames` picks a message's frames by id, kind of id, length, multiplexers and sender, and takes the signal's bits from them. The
database is still parsed by canmatrix. A J1939 code for no value is left out if the database's range excludes it, and is otherwise refused,
since a maker's own message may use all codes. No private method of asammdf is called any more.

**Cost.** Two signals from 5 million frames take 3.5 s and 790 MB, against 3.2 s and 510 MB (one run each). A group may have 50 million frames.
Only files written by asammdf, with a DBC, were tried.

**Rejected.** Mending the decoded samples afterwards: by then the sender, the kind of id and the length are gone. Refusing J1939 would refuse
every truck's log.

**Test.** `tests/scenario/read/tables/test_bus_frames.py`, which also compares 150 random layouts with canmatrix's decoder.
