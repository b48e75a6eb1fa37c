"""What `convoy host check`, `qualify` and `join` do."""
