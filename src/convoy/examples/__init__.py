"""Stand-in models and their scenarios."""
