"""Guesses and windows. All that they can do to a run is to offer trials to its proof."""
