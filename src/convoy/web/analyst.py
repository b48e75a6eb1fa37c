"""The process that does a broker's dashboard work, as errands: see `wire.jobs.child`."""

import gzip
import traceback
from functools import partial

import msgspec
from msgspec import Raw

from convoy.client.api import Client
from convoy.errors import ConvoyError, Refused
from convoy.web.api import Api
from convoy.web.messages import Visit, failure
from convoy.wire.jobs.child import Session, serve
from convoy.wire.link.http import Response

_THREADS = 16
_GZIP_FROM_BYTES = 1000
_NICENESS = 5


class _ErrandClient(Client):
    """A client that asks through the broker, as the errand's user."""

    def __init__(self, session: Session) -> None:
        self.session = session  # type: ignore[assignment]


def _answer(api: Api, session: Session, task: Raw) -> Response:
    visit = msgspec.msgpack.decode(task, type=Visit)
    try:
        response = api.answer(_ErrandClient(session), visit.path, visit.query)
    except ConvoyError as error:
        response = failure(400 if isinstance(error, Refused) else 503, str(error))
    except Exception:
        traceback.print_exc()
        response = failure(500, "an internal error; the broker's log has the details")
    if visit.gzip and len(response.body) >= _GZIP_FROM_BYTES:
        response.body = gzip.compress(response.body, compresslevel=1)
        response.headers["Content-Encoding"] = "gzip"
    return response


if __name__ == "__main__":
    serve(partial(_answer, Api()), _THREADS, _NICENESS)
