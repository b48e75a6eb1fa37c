"""The time limits of seats. Hosts and brokers each rely on the other's."""

# While others wait for a run's seats:
STALLED_S = 60.0  # a stalled run keeps them so long, as it would have to replay its steps...
STALLED_AT_START_S = 5.0  # ...but only so long before its first step
UNLED_S = 60.0  # the brokers keep them so long for a run that has no master...
ABANDONED_S = 50.0  # ...and its hosts end its copies sooner, so that the seats are really free by then

# Before a host uses a seat:
OUT_OF_REACH_S = 3.0  # it waits for each broker's count, but for none that has been silent so long
PATIENCE_S = 3.0  # a rebuilt copy waits so long for a seat that still counts as its lost host's

LEAVING_S = 6.0  # by then a released copy has ended or been killed, so its licences are free
