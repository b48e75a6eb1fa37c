"""What runs inside the broker: the login, the static files, and the way to the analyst."""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import Callable
from importlib.resources import files
from pathlib import PurePath

import msgspec

from convoy.errors import Unavailable
from convoy.web import scratch
from convoy.web.messages import Visit, failure, json_response
from convoy.web.passes import COOKIE_S, Passes
from convoy.web.v1.front import Front
from convoy.wire.jobs.parent import AskBroker, ChildProcess
from convoy.wire.link.http import V1, Request, Response
from convoy.wire.trust.identity import Certificate, Credentials, Denied, Identity
from convoy.wire.trust.sign_outs import SignOuts
from convoy.wire.trust.tokens import Token

_OPEN_ERRANDS = 16  # of one company
_PUBLIC = frozenset({"login.html", "login.js", "base.css", "icon.svg"})
_TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".svg": "image/svg+xml",
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class Site:
    """Answers a browser's requests."""

    def __init__(
        self,
        broker: Credentials,
        ask: AskBroker,
        is_revoked: Callable[[Certificate], bool],
        sign_outs: SignOuts,
        find_token: Callable[[str], Token | None],
    ) -> None:
        scratch.sweep()
        self._name = broker.identity.name
        self._passes = Passes(broker, is_revoked)
        self._sign_outs = sign_outs
        self._v1 = Front(ask, find_token, self._ask_analyst)
        self._child = ChildProcess(["convoy.web.analyst"], ask, Response, _discard)
        self._files = {file.name: file.read_bytes() for file in (files("convoy.web") / "static").iterdir()}
        # Browsers keep cookies by host and not by port, and one host may lead to several clusters.
        self._cookie = f"convoy-{hashlib.sha256(broker.ca.signature).hexdigest()[:8]}"

    async def __call__(self, request: Request) -> Response:
        try:
            response = await self._answer(request)
        except Denied as error:
            response = self._file("login.html", 401) if request.path == "/" else failure(401, str(error))
        response.headers = _HEADERS | response.headers
        return response

    async def _answer(self, request: Request) -> Response:
        path = request.path
        if path != "/" and request.headers.get("sec-fetch-site", "none") not in ("same-origin", "none"):
            return failure(403, "only the dashboard's own pages may ask for this")
        if path.startswith(V1):
            return await self._v1.answer(request)
        if request.method == "POST" and path in ("/login", "/logout"):
            if request.headers.get("content-type") != "application/json":  # which no form can send
                return failure(415, "send JSON")
            return self._sign_in(request.body) if path == "/login" else await self._sign_out(request)
        if request.method not in ("GET", "HEAD"):
            return failure(405, "the dashboard changes nothing")
        if path == "/login":
            return Response(200, self._passes.start.encode())
        name = "index.html" if path == "/" else path.removeprefix("/static/")
        if name in _PUBLIC:
            return self._file(name)
        who, _ = self._holder(request)
        if name in self._files:
            return self._file(name)
        if path == "/api/session":
            return json_response({"user": who, "broker": self._name})
        if path.startswith("/api/"):
            return await self._ask_analyst(request, lambda: self._holder(request)[0])
        return failure(404, "there is no such page")

    async def _ask_analyst(self, request: Request, user: Callable[[], Identity]) -> Response:
        who = user()
        if self._child.errands_of(who.company) >= _OPEN_ERRANDS:
            return failure(429, f"{who.company} has {_OPEN_ERRANDS} requests open on this broker")
        visit = Visit(request.path, request.query, "gzip" in request.headers.get("accept-encoding", ""))
        response = await self._child.run(who, visit)
        if response is None:
            await asyncio.to_thread(scratch.sweep)
        try:
            user()  # the broker has caught up meanwhile, perhaps with a revocation
        except Denied:
            if response:
                _discard(response)
            raise
        request.is_allowed = lambda: _is_admitted(user)
        return response or failure(503, "the dashboard's process ended; it starts again")

    def _file(self, name: str, status: int = 200) -> Response:
        return Response(status, self._files[name], _TYPES[PurePath(name).suffix])

    def _holder(self, request: Request) -> tuple[Identity, str]:
        for cookie in request.headers.get("cookie", "").split(";"):
            name, _, value = cookie.strip().partition("=")
            if name == self._cookie:
                user, session = self._passes.holder(value)
                if not self._sign_outs.has(user, session):
                    return user, session
        raise Denied("you are not signed in")

    def _sign_in(self, body: bytes) -> Response:
        try:
            link = msgspec.json.decode(body, type=str)
        except (msgspec.MsgspecError, ValueError):
            return failure(400, "send the link's token as a JSON string")
        response = self._set_cookie(self._passes.spend(link), COOKIE_S)
        self._child.start()  # it gets ready while the page loads
        return response

    async def _sign_out(self, request: Request) -> Response:
        try:
            with contextlib.suppress(Denied):  # it is void already
                await self._sign_outs.add(*self._holder(request))
        except Unavailable as error:
            return failure(503, str(error))  # the page keeps the cookie, and asks again
        return self._set_cookie("", 0)

    def _set_cookie(self, value: str, age_s: int) -> Response:
        cookie = f"{self._cookie}={value}; Max-Age={age_s}; Path=/; Secure; HttpOnly; SameSite=Strict"
        response = json_response({})
        response.headers["Set-Cookie"] = cookie
        return response


def _is_admitted(user: Callable[[], Identity]) -> bool:
    try:
        user()
    except Denied:
        return False
    return True


def _discard(response: Response) -> None:
    if response.file:
        os.unlink(response.file)
