from mmap import mmap
from typing import NoReturn

def carry(orders_fd: int, controls: mmap, bytes_per_s: float, /) -> NoReturn:
    """Runs one line, without the GIL. The dialler's slot gives the delay. A rate of 0 is unlimited.

    An order is four int32: two non-blocking sockets, which the line takes over, and their nodes' slots.
    """
