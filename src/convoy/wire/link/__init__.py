"""Connections: typed messages over a WebSocket in TLS.

A `dialer` finds its `route` to a broker's `server`, and both ends prove who they are (`trust.handshake`).
Each then holds a `channel.Link`, which packs its messages into `parcels` and sends them in two lanes, so that
bulk does not hold up small ones. The same port also serves plain `http`.
"""
