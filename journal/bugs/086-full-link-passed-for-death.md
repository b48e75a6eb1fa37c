# A full link made sound hosts pass for dead

**How it showed.** Found by the directed tests of 0.4.0. Twelve hosts shared 10 Mbit/s, and there was no fault. After 152 s none of
48 runs had finished, and 215 units had been rebuilt.

**Cause.** A master counted only whole messages as life. A block of 256 KiB took longer than the 4 s that a host may be silent, and
heartbeats queued behind it. Each rebuilt unit then sent its rows again.

**Fix.** Every piece of a message counts (`Link.on_arriving`). Where even one piece of 32 KiB takes seconds, the link asks the kernel
when bytes last came (`tcpi_last_data_recv`). That holds for the silence limit of every link too. Keepalives and a proxy's pings
still do not count for a host. Heartbeats have the prompt lane to themselves, but that alone is not enough: they cannot overtake
what the kernel and the network already hold.

A host's grant of a place also waits behind its rows. A second computation took that for 5 s without room, so its run showed as
stalled and asked another host. That wait is now counted up to the last heartbeat that overtook nothing (`Host.answered_s`).

**Cost.** One `getsockopt` for each link in each quarter of a second without a frame. The batch now takes 40 s, of which the link needs 37.

**Test.** `test_a_host_whose_block_of_rows_takes_many_seconds_does_not_pass_for_dead` in `tests/host/links/test_full_links_fleet.py`, and
`test_a_frame_that_takes_longer_than_the_silence_limit_keeps_its_link` in `tests/wire/link/test_link.py`.
