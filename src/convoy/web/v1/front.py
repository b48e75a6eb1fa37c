"""The part of /v1 that runs inside the broker: it checks the token, and hands the work to other processes."""

import asyncio
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from convoy import capabilities
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.web import scratch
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
_OPEN_BYTES = 4 * UPLOAD_BYTES  # of one company's forms
_LEAST_FORM_BYTES = 1 << 20  # what a smaller one counts as
_NOBODY = Identity("viewer", "", "")

# Answers a request in the name of whomever the function gives, for as long as that raises no Denied.
AskAnalyst = Callable[[Request, Callable[[], Identity]], Awaitable[Response]]


class _Busy(Unavailable):
    """A company's forms take all the memory that it may have."""


class _TooLarge(Refused):
    """A form is past its limit."""


class Front:
    """Answers the requests under /v1."""

    def __init__(
        self, ask: AskBroker, find_token: Callable[[str], Token | None], analyst: AskAnalyst
    ) -> None:
        self._ask_broker = ask
        self._find_token = find_token
        self._ask_analyst = analyst
        self._parsing: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by company
        self._open_bytes: Counter[str] = Counter()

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
        """A post has one ticket, from before its form is read. Any later answer about its key voids that."""
        if not (key := request.headers.get("idempotency-key")):
            raise Refused("give the header Idempotency-Key any text; the same text gives the same batch back")
        with suppress(UnicodeError):  # headers are read as Latin-1, but curl sends UTF-8
            key = key.encode("latin-1").decode()
        issued = await self._ask(who, rq.GetTicket())
        assert isinstance(issued, rq.Issued)
        try:
            asked = read_query(request.query, SubmitQuery)
            packed = await self._read_form(who.company, request)
        except (Refused, _Busy) as error:
            with suppress(Refused):  # the log refuses an empty submission, which voids earlier posts
                await self._decide(who, rq.Submit(key, b"", ticket=issued.ticket))
            return failure({_Busy: 429, _TooLarge: 413}.get(type(error), 400), str(error))
        self._token(request)  # it may have ended meanwhile
        submit = rq.Submit(
            key, packed, asked.priority, asked.scouts, asked.cold, asked.name, ticket=issued.ticket
        )
        reply = await self._decide(who, submit)
        return json_response(Batch(reply.batch, reply.runs, reply.notes))

    async def _decide(self, who: Identity, submit: rq.Submit) -> rq.Submitted:
        if not isinstance(reply := await self._ask(who, submit), rq.Submitted):
            raise Unavailable("another request with this key was answered meanwhile; send this one again")
        return reply

    async def _read_form(self, company: str, request: Request) -> bytes:
        """Forms arrive side by side, so that a slow sender holds up nobody."""
        assert request.read_body
        announced_bytes = int(request.headers.get("content-length", UPLOAD_BYTES))
        size_bytes = min(max(announced_bytes, _LEAST_FORM_BYTES), UPLOAD_BYTES)
        if self._open_bytes[company] + size_bytes > _OPEN_BYTES:
            raise _Busy(f"{company} is sending too many forms to this broker; try again")
        self._open_bytes[company] += size_bytes
        try:
            if (body := await request.read_body(size_bytes)) is None:
                raise _TooLarge(f"a request holds up to {UPLOAD_BYTES >> 20} MiB; use `convoy submit`")
            content_type = request.headers.get("content-type", "").encode()
            async with self._parsing[company]:
                return await _read_apart(b"Content-Type: %s\r\n\r\n%s" % (content_type, body))
        finally:
            self._open_bytes[company] -= size_bytes


async def _read_apart(form: bytes) -> bytes:
    """The packed scenarios, from a process that ends with the request."""
    command, pipe = [sys.executable, "-P", "-m", "convoy.web.v1.upload"], subprocess.PIPE
    with scratch.folder() as folder:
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
