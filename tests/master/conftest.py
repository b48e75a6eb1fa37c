"""Fixtures that the master's tests share."""

import pytest


@pytest.fixture(params=[1, 2], ids=["alone", "paired"])
def copies(request):
    """How many each group has."""
    if request.param == 1:
        request.getfixturevalue("one_copy_at_a_time")
    return request.param
