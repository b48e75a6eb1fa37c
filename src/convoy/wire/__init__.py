"""Messages, blocks, connections and identity."""
