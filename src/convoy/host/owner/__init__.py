"""What the owner writes and reads: host.toml, the policy and the access log."""
