"""The real client, with a simulated cluster in place of its links."""

import threading

from support.front import CUSTOMER

from convoy.client.api import Client
from convoy.client.link.own_host import OwnHost
from convoy.errors import Refused
from convoy.wire.messages import requests as rq


class SimulatedClient(Client):
    timeout_s = 0.0

    def __init__(self, cluster, who=CUSTOMER):
        self.session, self._cluster, self._who = self, cluster, who
        self.own_host = OwnHost(None)
        self.requests, self._one_at_a_time = 0, threading.Lock()

    def ask(self, request, *_, **__):
        with self._one_at_a_time:
            self.requests += 1
            reply = self._cluster.ask(request, who=self._who)
        if isinstance(reply, rq.Failure):
            raise Refused(reply.text)
        return reply
