"""The Python API. Every call blocks, may be made from any thread, and carries on through a failover."""

from convoy.client.api.exporting import Exporting
from convoy.client.api.following import Target
from convoy.client.api.judging import Judging
from convoy.client.api.submitting import Source, Submitting, load_scenarios

__all__ = ["Client", "Source", "Target", "load_scenarios"]


class Client(Submitting, Judging, Exporting):
    """A customer's or an operator's way to the brokers that a profile names.

    A *target* is the id of a run or a batch. Calls that only read also take `last` for your own newest batch,
    and a run's name for your newest run so named. Calls raise `Refused` for bad input, and `Unavailable`
    when no broker has answered for `timeout_s`.
    """
