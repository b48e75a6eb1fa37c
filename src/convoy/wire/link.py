"""Connections between Convoy's parties: typed messages over a WebSocket in TLS, with proven identities."""

from convoy.wire.channel import Handler, Link
from convoy.wire.dialer import Dialer, dial
from convoy.wire.identity import Denied
from convoy.wire.route import Route
from convoy.wire.server import Server, listen

__all__ = ["Denied", "Dialer", "Handler", "Link", "Route", "Server", "dial", "listen"]
