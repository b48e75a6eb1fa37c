"""Identities, handshakes, revocations and signed statements.

A cluster's `authority` signs a certificate that gives a key its `identity`: a role, a company and a name. In
the `handshake`, each end signs the other's challenge with that key. A `revocation` voids keys, and plain HTTP
uses `tokens` in their place.
"""
