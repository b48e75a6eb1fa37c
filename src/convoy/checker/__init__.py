"""Tests a record of what clients sent and got against the promises. It imports nothing else of Convoy."""
