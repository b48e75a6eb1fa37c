"""Deciding each request for a change once, however many copies of it arrive, wherever and whenever.

The client first gets a ticket, and puts it on every copy. A broker works out what it would do, which may be
to refuse, and proposes that to the directory. The first proposal for a ticket counts, and every broker
answers with that one. A ticket is void once another request on its subject has been decided, so a request
that its caller gave up on cannot undo a later one.
"""

from collections.abc import Awaitable, Callable, Mapping
from random import Random
from typing import NamedTuple

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.entries import Decided, Effect
from convoy.broker.directory.outcomes import Claim, Outcome
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import Identity

_MAX_TEXT_LENGTH = 8000
_MAX_SUBJECT_LENGTH = 400


class Proposal(NamedTuple):
    """What a request would change, and what its caller would then be told."""

    effect: Effect | None
    text: str = ""


class Overtaken(ConvoyError):
    """The ticket is void, and its request has had no effect."""


class Tickets:
    """Issues tickets, and sees each request that has one through to its outcome. Catch up first."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._random = random

    def issue(self) -> rq.Issued:
        return rq.Issued(rq.Ticket(f"{self._random.getrandbits(96):024x}", self._cluster.directory.version))

    async def decide(
        self, who: Identity, request: rq.Change, prepare: Callable[[], Awaitable[Proposal]]
    ) -> str:
        """The text of the request's one outcome. `prepare` must change nothing that anybody can see."""
        cluster, ticket = self._cluster, _ticket_of(request)
        subject = _subject(who, request, cluster.directory.batches)[:_MAX_SUBJECT_LENGTH]
        claim = Claim(f"{who.company} {who.name} {ticket.nonce}", subject, ticket.version)
        if cluster.directory.decisions.standing(claim) == "open":
            revocations = len(cluster.directory.identities.revocations)
            try:
                effect, text = await prepare()
                outcome = Outcome(text, refused=False)
            except Refused as error:
                effect, outcome = None, Outcome(str(error)[:_MAX_TEXT_LENGTH], refused=True)
            await cluster.directory_log.propose(Decided(claim, outcome, effect, who, revocations))
        match cluster.directory.decisions.standing(claim):
            case "decided":
                return _told(cluster.directory.decisions.outcome(claim))
            case "overtaken":
                raise Overtaken
        raise Unavailable("the request is so old that the brokers no longer know what became of it")


def _ticket_of(request: rq.Change) -> rq.Ticket:
    if request.ticket is None:
        raise Refused("a request for a change needs a ticket")
    return request.ticket


def _told(outcome: Outcome) -> str:
    if outcome.refused:
        raise Refused(outcome.text)
    return outcome.text


def _subject(who: Identity, request: rq.Change, known: Mapping[str, batches.Batch]) -> str:
    """A customer's subjects begin with its company, so that it cannot void the tickets of another."""
    match request:
        case rq.Submit():
            return f"{who.company}: key {request.key}"
        case rq.Cancel() | rq.Delete() | rq.Pause() | rq.Keep():
            batch = batches.split(request.target)[0]
            company = known[batch].customer if who.role == "operator" and batch in known else who.company
            return f"{company}: batch {batch}"
        case (
            admin.AddBroker() | admin.RemoveBroker() | admin.SetSites() | admin.RetireSite() | admin.GiveUp()
        ):
            return "brokers"
        case admin.Invite() | admin.Revoke():
            return f"members of {request.company}"
        case admin.SetShare():
            return f"share of {request.company}"
        case rq.MakeToken():
            return f"{who.company}: token {request.token_sha256}"
        case rq.RevokeToken():
            return f"{who.company}: token {request.token}"
        case admin.Withdraw():
            return f"invitation {request.invitation}"
    return type(request).__name__
