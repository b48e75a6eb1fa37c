"""Identities, handshakes, revocations and signed statements."""
