"""No answer may contradict a change that was granted, so a broker catches up before it serves a request.

Catching up proves that its directory holds all that was saved before the request arrived. Without that proof
it answers only what is needed to see the trouble and to end it, and marks those answers as stale.
"""

from collections.abc import Callable

from convoy.broker.directory.directory_log import DirectoryLog
from convoy.errors import Unavailable
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


async def establish(
    directory_log: DirectoryLog, request: admin.AnyRequest, gone: Callable[[], bool]
) -> Unavailable | None:
    """None once the directory is current. Otherwise why not, which is raised unless the request bears it."""
    if isinstance(request, admin.Vouch):
        return None  # it may be what the directory is waiting for
    doubt = None
    try:
        await directory_log.catch_up()
    except Unavailable as error:
        if not bears_doubt(request):
            raise
        doubt = error
    if gone():  # a revocation that has just been applied closes the caller's link
        raise Unavailable("its caller has gone")
    return doubt


def bears_doubt(request: admin.AnyRequest) -> bool:
    match request:
        case rq.GetStatus():
            return not request.current and request.targets != ["last"]
        case rq.GetBrokers():
            return not request.current
        case rq.GetTicket():
            return request.may_be_stale
    return False
