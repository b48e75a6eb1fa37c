# 680. A logger's raw frames fed a constant

**How it showed.** Newer CANedge logs store `BusChannel` and `IDE` as virtual channels (`0 * index + constant`), and `DataLength` as a table of the DLC.
With an embedded DBC, only a group's first frame was fed, so the input was a constant. Logs with 29-bit ids, and long CAN FD frames, were refused.
Found by a tester (a model) of the clients. 0.4.0 read them rightly; the fault came with the decoder of bug 493.

**Cause.** The frames' fields were read raw. Frame n thus lay on bus n, and every frame but the first was extended.

**Fix.** Each field goes through its conversion. A code that has only a name, as in `Extended`, stands for itself. Refused are a field that gives no whole number,
data that is not stored as bytes, data in a block of its own (VLSD) with no length field, and over 256 buses in a group.

**Checked.** 228 signals of random layout in 21 public CANedge logs (CSS Electronics' `api-examples`; ten had to be finalised first, and each was given a DBC)
have the times and values that cantools gives on frames from a separate MDF parser. 0.4.0 agrees on 225; the other three are signed bytes off a byte's edge (493).
A CAN FD log from python-can's writer is read rightly too.

**Cost.** A sort of each field that has a conversion. Those 228 reads take 4.4 s, against 8.7 s in 0.4.0.

**Test.** `test_a_field_may_be_a_virtual_constant` and the four after it, in `tests/scenario/read/tables/test_bus_frames.py`.
The refusal of VLSD data was only tried by hand, on a public log with its length fields renamed.
