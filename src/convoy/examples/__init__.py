"""Stand-in models, and the fleets and scenarios that use them."""
