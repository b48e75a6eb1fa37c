"""The tokens that open /v1, and people's requests about them."""

from convoy.broker.api.members import token_digest
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal
from convoy.broker.directory import answers, entries
from convoy.errors import Refused
from convoy.text import quoted
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import DAY_S, Identity
from convoy.wire.trust.tokens import MOST_DAYS, Token, token_id

_MOST_TOKENS = 100  # of one person


class Tokens:
    """Catch up with the directory first."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def find(self, sha256: str) -> Token | None:
        """Unless it has ended."""
        made = self._cluster.directory.tokens.get(sha256)
        if not made:
            return None
        return made.token if self._cluster.unix_s() < made.token.expires_at else None

    def visible_to(self, who: Identity) -> dict[str, Token]:
        """By hash: a viewer's own, a customer's company's, and to an operator all."""
        found = ((sha256, self.find(sha256)) for sha256 in self._cluster.directory.tokens)
        return {
            sha256: token
            for sha256, token in found
            if token and (who.role == "operator" or token.owner.company == who.company)
            if who.role != "viewer" or token.owner == who
        }

    async def prepare(self, who: Identity, request: rq.MakeToken | rq.RevokeToken) -> Proposal:
        visible, now_s = self.visible_to(who), self._cluster.unix_s()
        if isinstance(request, rq.RevokeToken):
            for sha256, token in visible.items():
                if token.id == request.token:
                    return Proposal(entries.TokenRevoked(sha256), f"revoked {token.id} of {token.owner.name}")
            raise Refused(
                f"there is no token with the id {quoted(request.token[:13])}; see `convoy token list`"
            )
        if who.role != "customer" and request.scope != "read":
            raise Refused(f"only a customer's token can submit, and these are the credentials of {who}")
        if not 0 < request.days <= MOST_DAYS:
            raise Refused(f"a token lasts more than 0 and at most {MOST_DAYS} days")
        if sum(each.owner == who for each in visible.values()) >= _MOST_TOKENS:
            raise Refused(f"{who.name} has {_MOST_TOKENS} tokens; revoke one first")
        if (sha256 := token_digest(request.token_sha256)) in self._cluster.directory.tokens:
            raise Refused(answers.TOKEN_EXISTS)
        token = Token(token_id(sha256), who, request.scope, now_s + request.days * DAY_S, request.label)
        return Proposal(entries.TokenMade(sha256, token))
