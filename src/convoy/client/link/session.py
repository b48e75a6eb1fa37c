"""Getting a request answered by whichever broker can, from ordinary blocking code.

Every request is safe to repeat, so the session never waits to learn that a broker is dead: as soon as one
is slow to connect or goes quiet, it turns to the next as well, and the first answer counts. A request
for a change first gets a ticket, by which all its copies have one outcome.
"""

import asyncio
import contextlib
import itertools
import math
import os
import random
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import Any, TypeVar

import msgspec

from convoy import capabilities
from convoy.client.base.parallel import result_of
from convoy.client.link.profile import Profile
from convoy.client.link.receipts import NewestReceipt
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.link.channel import MESSAGE_LIMIT_BYTES, Link
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from convoy.wire.messages.admin import AnyReply, Revoke, Vouch
from convoy.wire.messages.requests import (
    Change,
    Failure,
    GetTicket,
    Given,
    Issued,
    Reply,
    Request,
    Shown,
    Void,
)
from convoy.wire.trust import machine_code
from convoy.wire.trust.identity import Credentials, Denied

R = TypeVar("R", bound=Reply)

_DIAL_STAGGER_S = 0.04  # for each dial that is under way, before one more
_MOST_STAGGERS = 4
_QUIET_S = 0.75  # a live broker says something every 0.5 s
_RETRY_S = 0.25
_SECOND_OPINION_S = 0.75
_LONGEST_REQUEST_S = 150.0  # even for a broker that is plainly alive
_LOOK_S = 0.05
_NAMED_PROBLEMS = 5
_CLOSED = "this client is closed"
_UNANSWERED = "The request may have taken effect, or may yet."


class _Broker:
    """The link to one broker, and the requests that are open on it."""

    def __init__(self, name: str, address: str, changed: Callable[[], None], receipt: NewestReceipt) -> None:
        self.name = name
        self.address = address
        self.link: Link | None = None
        self.dialling: asyncio.Task[None] | None = None
        self.dialled_s = -math.inf
        self.problem: ConvoyError | None = None  # why there is no link
        self.replies: dict[int, Reply | None] = {}  # by open request; None until it is answered
        self._changed = changed
        self._receipt = receipt

    @property
    def alive(self) -> bool:
        return self.link is not None and not self.link.closed and self.link.silent_s < _QUIET_S

    def failed_since(self, moment_s: float) -> bool:
        return self.problem is not None and self.dialled_s >= moment_s and not self.dialling

    def start_dialling(self, credentials: Credentials, route: Route) -> None:
        async def connect() -> None:
            try:
                await dial(self.name, self.address, credentials, self, AnyReply | Given, route)
            except ConvoyError as error:
                self.problem = error
            finally:
                self.dialling = None
                self._changed()

        self.dialled_s = asyncio.get_running_loop().time()
        self.dialling = asyncio.create_task(connect())

    def connected(self, link: Link) -> None:
        self.link, self.problem = link, None
        link.send(Shown(self._receipt.shown()))

    def received(self, link: Link, reply: Reply) -> None:
        if isinstance(reply, Given):
            self._receipt.keep(reply.receipt)
        elif reply.id in self.replies:
            self.replies[reply.id] = reply
            self._changed()

    def disconnected(self, link: Link) -> None:
        self.link = None
        self.problem = Unavailable(f"{self.name} at {self.address}: {link.close_reason}")
        for id in [id for id, reply in self.replies.items() if reply is None]:
            self.replies[id] = Failure(link.close_reason, refused=False)
        self._changed()


class _Brokers:
    """The part of a session that lives on its event loop."""

    def __init__(self, profile: Profile) -> None:
        self._credentials = Credentials.load(profile.credentials)
        self._route = Route(profile.proxy, profile.ca_file)
        self._news = asyncio.Event()
        self._ids = itertools.count(1)
        receipt = NewestReceipt(self._credentials)
        self._brokers = [
            _Broker(name, address, self._changed, receipt) for name, address in profile.brokers.items()
        ]
        random.shuffle(self._brokers)  # afterwards, whoever answered last comes first
        self.closing = asyncio.Event()

    def _changed(self) -> None:
        self._news.set()
        self._news = asyncio.Event()

    async def serve(self) -> None:
        await self.closing.wait()
        for broker in self._brokers:
            if broker.link:
                broker.link.close()

    async def ask(
        self, request: Request, timeout_s: float, is_suspect: Callable[[Any], bool] | None
    ) -> Reply:
        if not isinstance(request, Change) or request.ticket:
            return await self._ask_any(request, timeout_s, is_suspect)
        while True:
            try:
                issued = await self._ask_any(GetTicket(isinstance(request, Vouch)), timeout_s)
            except Unavailable as error:
                raise Unavailable(f"{error}\nNothing was changed.") from None
            if not isinstance(issued, Issued):
                return issued
            sent = msgspec.structs.replace(request, ticket=issued.ticket)
            if isinstance(sent, Vouch | Revoke) and not sent.code:
                codes = (machine_code.read(folder, self._credentials) for folder in issued.code_folders)
                sent.code = next(filter(None, codes), "")
            try:
                reply = await self._ask_any(sent, timeout_s)
            except (Unavailable, Denied) as error:  # either way, a copy may be on its way
                raise Unavailable(f"{error}\n{_UNANSWERED}") from None
            if not isinstance(reply, Void):
                return reply

    async def _ask_any(
        self, request: Request, timeout_s: float, is_suspect: Callable[[Any], bool] | None = None
    ) -> Reply:
        request = msgspec.structs.replace(request, id=next(self._ids))
        try:
            return await self._ask(request, timeout_s, is_suspect)
        finally:
            for broker in self._brokers:
                broker.replies.pop(request.id, None)

    async def _ask(
        self, request: Request, timeout_s: float, is_suspect: Callable[[Any], bool] | None
    ) -> Reply:
        now = asyncio.get_running_loop().time
        began_s = now()
        resting_until_s: dict[_Broker, float] = {}
        failures: dict[_Broker, str] = {}
        first_opinion: Reply | None = None
        settle_at_s = math.inf
        while True:
            for broker in [each for each in self._brokers if each.replies.get(request.id) is not None]:
                reply = broker.replies.pop(request.id)
                assert reply is not None
                self._brokers.remove(broker)
                self._brokers.append(broker)
                if isinstance(reply, Failure):
                    if reply.refused:
                        raise Refused(reply.text)
                    failures[broker], resting_until_s[broker] = reply.text, now() + _RETRY_S
                elif first_opinion is None and len(self._brokers) > 1 and is_suspect and is_suspect(reply):
                    first_opinion, settle_at_s = reply, now() + _SECOND_OPINION_S
                    resting_until_s[broker] = math.inf
                else:
                    self._brokers.insert(0, self._brokers.pop())
                    return reply
            unreached = [each for each in self._brokers if each.failed_since(began_s)]
            if first_opinion is not None and (
                now() >= settle_at_s or len(unreached) == len(self._brokers) - 1
            ):
                return first_opinion
            working = any(broker.alive and request.id in broker.replies for broker in self._brokers)
            if now() - began_s > (max(timeout_s, _LONGEST_REQUEST_S) if working else timeout_s):
                raise self._no_answer(now() - began_s, failures)
            if not working:
                self._refuse_if_denied(began_s)
                self._try_another(request, resting_until_s, began_s, now())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_S):
                    await self._news.wait()

    def _try_another(
        self, request: Request, resting_until_s: dict[_Broker, float], began_s: float, now_s: float
    ) -> None:
        """No broker is asked again until all have been dialled, and dialling goes on even then."""
        idle = [broker for broker in self._brokers if not (broker.link or broker.dialling)]
        may_repeat = all(broker.dialled_s >= began_s for broker in idle)
        for broker in self._brokers:
            is_new = broker not in resting_until_s
            if broker.link and broker.alive and (is_new or (may_repeat and resting_until_s[broker] <= now_s)):
                has_choice = is_new and len(self._brokers) > 1
                broker.link.send(msgspec.structs.replace(request, has_choice=has_choice))
                broker.replies[request.id] = None
                if is_new:
                    return
                break
        dialled_s = [broker.dialled_s for broker in self._brokers if broker.dialling]
        if dialled_s and now_s - max(dialled_s) < _DIAL_STAGGER_S * min(len(dialled_s), _MOST_STAGGERS):
            return
        if idle:
            broker = min(idle, key=lambda each: each.dialled_s)
            if now_s - broker.dialled_s >= _RETRY_S:
                broker.start_dialling(self._credentials, self._route)

    def _refuse_if_denied(self, since_s: float) -> None:
        """Credentials that a broker denies will not get better, once every broker has had its say."""
        if all(broker.problem and broker.dialled_s >= since_s for broker in self._brokers):
            for broker in self._brokers:
                if isinstance(broker.problem, Refused) and broker.failed_since(since_s):
                    raise Denied(str(broker.problem))

    def _no_answer(self, waited_s: float, failures: dict[_Broker, str]) -> Unavailable:
        lines = [
            f"{broker.name}: {failures[broker]}"
            if broker.link and broker in failures
            else str(broker.problem or f"{broker.name} at {broker.address}: it is silent")
            for broker in sorted(self._brokers, key=lambda each: (each not in failures, each.name))
        ]
        if len(lines) > _NAMED_PROBLEMS:
            lines[_NAMED_PROBLEMS:] = [f"and {len(lines) - _NAMED_PROBLEMS} more"]
        return Unavailable("\n  ".join([f"the cluster did not answer in {waited_s:.0f} s", *lines]))


class _Thread:
    """Keeps the links, so that callers may be running an event loop of their own."""

    def __init__(self, profile: Profile) -> None:
        self.brokers = _Brokers(profile)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(
            target=_run, args=(self._loop, self.brokers), name="convoy-client", daemon=True
        )
        self._thread.start()
        self._stop = weakref.finalize(self, self._loop.call_soon_threadsafe, self.brokers.closing.set)
        self._handing_over = threading.Lock()  # so that no request reaches a loop that has ended

    def ask(self, request: Request, timeout_s: float, is_suspect: Callable[[Any], bool] | None) -> Reply:
        with self._handing_over:
            if not self._stop.alive:
                raise Refused(_CLOSED)
            asking = self.brokers.ask(request, timeout_s, is_suspect)
            future = asyncio.run_coroutine_threadsafe(asking, self._loop)
        try:
            return result_of(future)
        except CancelledError:
            raise Unavailable(_CLOSED + f"\n{_UNANSWERED}" * isinstance(request, Change)) from None
        finally:
            future.cancel()

    def close(self) -> None:
        with self._handing_over:
            self._stop()
        self._thread.join(_QUIET_S)  # longer only while a name is being looked up


class Session:
    """Sends requests and waits for replies."""

    def __init__(self, profile: Profile, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self._profile = profile
        self._is_closed = False
        # By process, as a fork copies no thread. A child keeps its parent's, whose sockets it must not touch.
        self._threads = {os.getpid(): _Thread(profile)}

    def ask(self, request: Request, expected: type[R], is_suspect: Callable[[R], bool] | None = None) -> R:
        """The reply. If it `is_suspect`, as from a broker cut off from its peers, another is asked too."""
        if self._is_closed:
            raise Refused(_CLOSED)
        request = msgspec.structs.replace(request, needs=capabilities.needs(request))
        _check_sendable(request)
        thread = self._threads.get(pid := os.getpid()) or self._threads.setdefault(
            pid, _Thread(self._profile)
        )
        reply = thread.ask(request, self.timeout_s, is_suspect)
        if not isinstance(reply, expected):
            raise ConvoyError(f"a broker answered {type(request).__name__} with {type(reply).__name__}")
        return reply

    def close(self) -> None:
        self._is_closed = True
        if thread := self._threads.get(os.getpid()):
            thread.close()


def _run(loop: asyncio.AbstractEventLoop, brokers: _Brokers) -> None:
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(brokers.serve())


def _check_sendable(request: Request) -> None:
    try:
        size_bytes = len(msgspec.msgpack.encode(request))
    except (UnicodeEncodeError, OverflowError) as error:
        raise Refused(f"the request cannot be sent: {error}") from None
    if size_bytes > (limit_bytes := MESSAGE_LIMIT_BYTES["customer"]):
        raise Refused(
            f"the request takes {size_bytes >> 20} MiB compressed, and the limit is {limit_bytes >> 20} MiB; "
            "submit fewer scenarios at a time"
        )
