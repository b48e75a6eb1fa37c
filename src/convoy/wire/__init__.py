"""What Convoy's parties and processes say to each other, and how. Rows are handled in C, in `native`.

Imports point down this list:

    jobs      Work that a child process does for a broker.
    link      Connections: typed messages over a WebSocket in TLS.
    messages  The messages of clients, hosts and brokers.
    trust     Identities, handshakes, revocations and signed statements.
    formats   How rows, records, tables and batches are packed.
"""
