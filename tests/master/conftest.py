import math

import pytest


@pytest.fixture
def late_second_copies(monkeypatch):
    """Toy models seem costly. With this their groups count as cheap, and are repeated only at the end."""
    monkeypatch.setattr("convoy.master.copies.repeats._EARLY_FROM_S", math.inf)
