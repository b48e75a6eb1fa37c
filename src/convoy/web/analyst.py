"""The process that does a broker's work for the dashboard and /v1, as errands: see `wire.jobs.child`."""

import gzip
import tempfile
import traceback
from contextlib import ExitStack, suppress
from functools import cache, partial

import msgspec
from msgspec import Raw

from convoy.client.api import Client
from convoy.errors import ConvoyError
from convoy.web import scratch
from convoy.web.api import Api
from convoy.web.messages import Visit, failure, json_response, refusal
from convoy.web.v1 import openapi, reads
from convoy.wire.jobs.child import Session, serve
from convoy.wire.link.http import V1, Response

_THREADS = 64  # several companies' open requests, as a download waits for its turn in one
_GZIP_FROM_BYTES = 1000
_NICENESS = 5
_at_exit = ExitStack()


class _ErrandClient(Client):
    """A client that asks through the broker, as the errand's user."""

    def __init__(self, session: Session) -> None:
        self.session = session  # type: ignore[assignment]

    def _offer_own(self, model: str) -> None:
        """A broker's machine hosts nothing."""


def _route(api: Api, client: Client, visit: Visit) -> Response:
    if visit.path == "/v1/openapi.json":
        return json_response(openapi.description())
    return (reads.answer if visit.path.startswith(V1) else api.answer)(client, visit.path, visit.query)


@cache
def _use_scratch_folder() -> None:
    """For libraries' temporary files too."""
    tempfile.tempdir = str(_at_exit.enter_context(scratch.folder()))


def _answer(api: Api, session: Session, task: Raw) -> Response:
    visit = msgspec.msgpack.decode(task, type=Visit)
    with suppress(OSError):  # a full disk stops only downloads
        _use_scratch_folder()
    try:
        response = _route(api, _ErrandClient(session), visit)
    except ConvoyError as error:
        response = refusal(error)
    except Exception:
        traceback.print_exc()
        response = failure(500, "an internal error; the broker's log has the details")
    if visit.gzip and len(response.body) >= _GZIP_FROM_BYTES:
        response.body = gzip.compress(response.body, compresslevel=1)
        response.headers["Content-Encoding"] = "gzip"
    return response


if __name__ == "__main__":
    scratch.sweep()
    serve(partial(_answer, Api()), _THREADS, _NICENESS, _at_exit.close)
