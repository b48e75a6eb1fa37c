"""Connections: typed messages over a WebSocket in TLS."""
