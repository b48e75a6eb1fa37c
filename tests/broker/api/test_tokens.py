"""Who may make and revoke a token for /v1, and all that ends one."""

import math

import pytest
from support.front import OPERATOR, Cluster

from convoy.broker.api.tokens import Tokens
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import DAY_S, Identity
from convoy.wire.trust.tokens import token_id

HASH = "1" * 64
OWNER, VIEWER = Identity("customer", "korvath", "ada"), Identity("viewer", "korvath", "vi")


@pytest.mark.parametrize("end", ["expiry", "its revocation", "its owner's"])
def test_a_token_ends(end):
    cluster = Cluster()
    cluster.demand(rq.MakeToken(HASH, "submit", (5 if end == "expiry" else 500) / DAY_S, ""), "b1", OWNER)
    tokens = Tokens(cluster["b1"].broker.cluster)
    for stranger in VIEWER, Identity("customer", "rival", "ada"):
        assert not cluster.demand(rq.GetTokens(), who=stranger).tokens
        assert "no token" in cluster.refusal(rq.RevokeToken(token_id(HASH)), who=stranger)
    assert tokens.find(HASH).owner == OWNER
    if end == "its revocation":
        cluster.demand(rq.RevokeToken(token_id(HASH)), who=OPERATOR)
    if end == "its owner's":
        cluster.demand(admin.Revoke("korvath", "ada"), who=OPERATOR)
    cluster.run(6)
    assert tokens.find(HASH) is None


def test_a_token_can_do_no_more_than_its_owner_and_not_for_ever():
    cluster = Cluster()
    assert "only a customer" in cluster.refusal(rq.MakeToken(HASH, "submit", 1, ""), who=VIEWER)
    for days in 0, 366, math.inf, math.nan:
        assert "at most 365" in cluster.refusal(rq.MakeToken(HASH, "read", days, ""), who=OWNER)
