"""A second, stricter check of the promises, run by hand. See docs/testing.md."""
