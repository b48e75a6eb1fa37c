"""The parts of a run's opening: its places, and its attempts at initialising."""
