"""Where the requests of customers and operators come in: who may ask what, when, and which part answers."""

from collections.abc import Callable, Coroutine, Iterable
from random import Random
from typing import Any, TypeVar

import msgspec

from convoy.broker.api.customers import CustomerRequests, customer_of
from convoy.broker.api.names import runs_named
from convoy.broker.api.operators import OperatorRequests
from convoy.broker.api.parents import ParentFinder
from convoy.broker.api.tokens import Tokens
from convoy.broker.base import halt
from convoy.broker.base.tasks import Future
from convoy.broker.cluster import adoption, read_barrier
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Overtaken, Tickets
from convoy.broker.directory import batches
from convoy.broker.restore.startup_check import StartupCheck
from convoy.broker.runs import survival
from convoy.broker.runs.current_builds import CurrentBuilds
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.verdicts import Verdicts
from convoy.broker.submit.resolving import Order
from convoy.broker.submit.submission import Gone, Resolution, Submissions
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import PEOPLE, Identity
from convoy.wire.trust.revocation import Holder

T = TypeVar("T")

_REDEEMING_S = 3.0  # a handshake has only a little longer
_WHILE_HALTED = (rq.GetStatus, rq.GetBrokers, rq.GetTicket)


def _asks_why(request: admin.AnyRequest) -> bool:
    return isinstance(request, rq.GetStatus) and read_barrier.bears_doubt(request)


def _is_pruner(who: Identity) -> bool:
    """Prune's timer is a viewer of the operator's company, so that it can change nothing here."""
    return (who.role, who.company) == ("viewer", admin.OPERATORS_COMPANY)


class Dispatcher:
    """Serves one broker's requests."""

    def __init__(
        self,
        cluster: Cluster,
        startup_check: StartupCheck,
        held: LocalRuns,
        verdicts: Verdicts,
        random: Random,
        resolve: Callable[[Order], Resolution],
        builds: CurrentBuilds,
    ) -> None:
        self.stopping = False
        self._cluster = cluster
        self._logs, self._tasks = cluster.logs, cluster.tasks
        self._startup_check = startup_check
        self._held = held
        self._verdicts = verdicts
        self._tickets = Tickets(cluster, random)
        self._tokens = Tokens(cluster)
        self.customers = CustomerRequests(cluster, held.tables)
        parents = ParentFinder(cluster, self.customers, held.tables)
        self._submissions = Submissions(cluster, random, resolve, builds, parents.find)
        self.operators = OperatorRequests(cluster, self._tickets, startup_check)

    def ask(self, who: Identity, request: admin.AnyRequest, gone: Gone = lambda: False) -> Future[rq.Reply]:
        """`gone` says whether the caller has hung up, so that long work for it can stop."""

        def replied(reply: rq.Reply | ConvoyError) -> None:
            if isinstance(reply, Overtaken):
                reply = rq.Void()
            elif isinstance(reply, ConvoyError):
                reply = rq.Failure(str(reply), refused=isinstance(reply, Refused))
            result.set(msgspec.structs.replace(reply, id=request.id))

        result: Future[rq.Reply] = Future()
        self._attempt(self._serve(who, request, gone)).then(replied)
        return result

    def redeem(
        self, token_sha256: str, name: str, key_sha256: str, enforced: Iterable[str] = ()
    ) -> Future[Holder | ConvoyError]:
        async def redeem() -> Holder:
            await self._startup_check.require_no_doubt(_REDEEMING_S)
            return await self.operators.membership.redeem(token_sha256, name, key_sha256, enforced)

        return self._attempt(redeem())

    def _attempt(self, work: Coroutine[Any, Any, T]) -> Future[T | ConvoyError]:
        async def attempt() -> T | ConvoyError:
            try:
                return await work
            except ConvoyError as error:
                return error
            except Exception as error:
                self._tasks.crashed(error)
                return ConvoyError(f"an internal error; the log of {self._cluster.name} has the details")

        return self._tasks.spawn(attempt())

    async def _require_standing(self, who: Identity, request: admin.AnyRequest) -> str | None:
        """Raises Unavailable while the brokers may have lost data, but for what shows or ends that state.

        Gives the doubt that such a request meets.
        """
        is_operator = who.role == "operator"
        operating = is_operator and self.operators.is_served_in_doubt(request)
        if operating or isinstance(request, rq.GetBrokers) or _asks_why(request):
            await self._startup_check.settle()
        else:
            await self._startup_check.require_no_doubt(for_operator=is_operator)
        if self._logs.losses and not isinstance(request, _WHILE_HALTED):
            raise Unavailable(halt.explanation(self._logs, is_operator))
        return self._startup_check.doubt(is_operator)

    async def _serve(self, who: Identity, request: admin.AnyRequest, gone: Gone) -> rq.Reply:
        if who.role not in PEOPLE:
            raise Refused(f"{who} may make no requests")
        is_about_tokens = isinstance(request, rq.MakeToken | rq.RevokeToken)
        if who.role == "viewer" and isinstance(request, rq.Change) and not is_about_tokens:
            raise Refused(f"a viewer can change nothing, and these are the credentials of {who}")
        if self.stopping and isinstance(request, rq.Submit):
            raise Unavailable("it is stopping")
        if request.has_choice and self._cluster.peers.beats[self._cluster.name].slow:
            raise Unavailable("it is slower than the other brokers")
        startup_check = await self._require_standing(who, request)
        doubt = await read_barrier.establish(self._cluster.directory_log, request, gone)
        if doubt is None and not isinstance(request, admin.Vouch):
            await self._startup_check.find_shown_entries()
        # The majority may have come back meanwhile.
        startup_check = await self._require_standing(who, request) or startup_check
        adoption.require(self._cluster, request.needs, "this request")
        customer, customers, tickets = customer_of(who), self.customers, self._tickets
        match request:
            case rq.GetTicket():
                issued = tickets.issue()
                issued.code_folders = self.operators.code_folders() if who.role == "operator" else []
                return issued
            case rq.Submit():
                await tickets.decide(who, request, lambda: self._submissions.prepare(who, request, gone))
                return self._submissions.accepted(who.company, request.key)
            case rq.Check():
                return await self._submissions.check(who, request, gone)
            case rq.GetStatus():
                if request.named and (runs := await runs_named(self._cluster, who, request.named)):
                    request.targets, request.rest_of = runs, "status"
                elif request.named and not (doubt or startup_check):
                    return rq.Statuses([], asker=who.name)  # no targets would mean the newest batches
                return await customers.status(who, request, doubt, startup_check)
            case rq.GetRows():
                return await customers.rows(customer, request)
            case rq.GetJob():
                return await customers.job(customer, request)
            case rq.GetVerdicts():
                customers.require_runs(customer, request.last_steps)
                return await self._verdicts.answer(request)
            case rq.GetTable():
                customers.require_runs(customer, [request.run])
                return rq.SharedTable(
                    await self._held.tables.numbers(batches.split(request.run)[0], request.number)
                )
            case rq.GetRunIds():
                return customers.run_ids(customer, request)
            case rq.GetBatches():
                return customers.batches(customer, request)
            case rq.GetModels():
                return await customers.models(customer, request)
            case rq.GetHosts():
                return customers.hosts(customer)
            case rq.GetBrokers():
                listing = self.operators.brokers(current=doubt is None, for_operator=customer is None)
                if request.survival and doubt is None:
                    listing.survives = await survival.survey(self._cluster)
                return listing
            case admin.GetArchives() if customer is None or _is_pruner(who):
                return self.operators.archives()
            case rq.GetTokens():
                return rq.TokenList(list(self._tokens.visible_to(who).values()))
            case rq.MakeToken() | rq.RevokeToken():
                return rq.Done(await tickets.decide(who, request, lambda: self._tokens.prepare(who, request)))
            case rq.Cancel():
                await tickets.decide(who, request, lambda: customers.prepare_cancel(who, request))
                return await customers.cancelled(customer, request)
            case rq.Pause():
                return rq.Done(
                    await tickets.decide(who, request, lambda: customers.prepare_pause(who, request))
                )
            case rq.Keep():
                return rq.Done(
                    await tickets.decide(who, request, lambda: customers.prepare_keep(who, request))
                )
            case rq.Delete():
                return rq.Done(
                    await tickets.decide(who, request, lambda: customers.prepare_delete(who, request))
                )
        if who.role != "operator":
            raise Refused(f"only an operator may do that, and these are the credentials of {who}")
        return await self.operators.administer(who, request)
