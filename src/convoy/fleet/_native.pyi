from mmap import mmap
from typing import NoReturn

def carry(orders_fd: int, switchboard: mmap, delay_s: float, bytes_per_s: float, /) -> NoReturn:
    """Runs one line, without the GIL. `delay_s` is one way, and a rate of 0 is unlimited.

    An order is four int32: two non-blocking sockets, which the line takes over, and their nodes' slots.
    """
