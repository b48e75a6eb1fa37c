"""The part of /v1 that runs inside the broker: it checks the token, and hands the work to other processes."""

import asyncio
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from convoy import capabilities
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.web.messages import failure, json_response, read_query, refusal
from convoy.web.v1.routes import UPLOAD_BYTES, Batch, SubmitQuery
from convoy.wire.jobs.parent import AskBroker, child_environment
from convoy.wire.link.http import Request, Response
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.handshake import token_sha256
from convoy.wire.trust.identity import Denied, Identity
from convoy.wire.trust.tokens import Token

_READING_S = 100.0
_NOBODY = Identity("viewer", "", "")

# Answers a request in the name of whomever the function gives, for as long as that raises no Denied.
AskAnalyst = Callable[[Request, Callable[[], Identity]], Awaitable[Response]]


class Front:
    """Answers the requests under /v1."""

    def __init__(
        self, ask: AskBroker, find_token: Callable[[str], Token | None], analyst: AskAnalyst
    ) -> None:
        self._ask_broker = ask
        self._find_token = find_token
        self._ask_analyst = analyst
        self._uploading: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by company

    async def answer(self, request: Request) -> Response:
        try:
            if "authorization" in request.headers:
                await self._ask(_NOBODY, rq.GetTicket())  # so this broker catches up with tokens
            token = self._token(request)
            if request.repeats_a_key:
                raise Refused(
                    'the address has a key twice; several signals are a JSON list, as in ["a.y","b.y"]'
                )
            if request.method in ("GET", "HEAD"):
                return await self._ask_analyst(request, lambda: self._token(request).owner)
            if (request.method, request.path) != ("POST", "/v1/batches") or not request.read_body:
                return failure(405, "only /v1/batches takes a POST, and all else a GET")
            if token.scope != "submit":
                return failure(
                    403, "this token can only read; make one with `convoy token new --scope submit`"
                )
            return await self._submit(token.owner, request)
        except Denied as error:
            return msgspec.structs.replace(failure(401, str(error)), headers={"WWW-Authenticate": "Bearer"})
        except ConvoyError as error:
            return refusal(error)

    def _token(self, request: Request) -> Token:
        if (secret := request.bearer_token) is None:
            raise Denied("send a token from `convoy token new`, as in Authorization: Bearer TOKEN")
        if not (token := self._find_token(token_sha256(secret))):
            raise Denied("the token is unknown, has expired or was revoked; make one with `convoy token new`")
        return token

    async def _ask(self, who: Identity, request: admin.AnyRequest) -> rq.Reply:
        request.needs = capabilities.needs(request)
        reply = await self._ask_broker(who, request)
        if isinstance(reply, rq.Failure):
            raise (Refused if reply.refused else Unavailable)(reply.text)
        return reply

    async def _submit(self, who: Identity, request: Request) -> Response:
        asked = read_query(request.query, SubmitQuery)
        if not (key := request.headers.get("idempotency-key")):
            raise Refused("give the header Idempotency-Key any text; the same text gives the same batch back")
        with suppress(UnicodeError):  # headers are read as Latin-1, but curl sends UTF-8
            key = key.encode("latin-1").decode()
        async with self._uploading[who.company]:
            assert request.read_body
            if (body := await request.read_body(UPLOAD_BYTES)) is None:
                return failure(413, f"a request holds up to {UPLOAD_BYTES >> 20} MiB; use `convoy submit`")
            form = b"Content-Type: %s\r\n\r\n%s" % (request.headers.get("content-type", "").encode(), body)
            packed = await _read_apart(form)
        while True:
            issued = await self._ask(who, rq.GetTicket())
            assert isinstance(issued, rq.Issued)
            self._token(request)  # it may have ended meanwhile
            submit = rq.Submit(key, packed, asked.priority, asked.scouts, asked.cold, ticket=issued.ticket)
            if isinstance(reply := await self._ask(who, submit), rq.Submitted):  # or the ticket was void
                return json_response(Batch(reply.batch, reply.runs, reply.notes))


async def _read_apart(form: bytes) -> bytes:
    """The packed scenarios, from a process that ends with the request."""
    command, pipe = [sys.executable, "-P", "-m", "convoy.web.v1.upload"], subprocess.PIPE
    with tempfile.TemporaryDirectory(prefix="convoy-upload-", ignore_cleanup_errors=True) as folder:
        child = subprocess.Popen([*command, folder], stdin=pipe, stdout=pipe, env=child_environment())
        try:
            output, _ = await asyncio.wait_for(asyncio.to_thread(child.communicate, form), _READING_S)
        except TimeoutError:
            raise Refused(f"the files were not read within {_READING_S:g} s; use `convoy submit`") from None
        finally:
            child.kill()
    if child.returncode == Refused.exit_status:
        raise Refused(output.decode())
    if child.returncode:
        raise Unavailable("the files could not be read; the broker's log has the details")
    return output
