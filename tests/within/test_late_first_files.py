"""A model whose library opens a file once, at a call that first comes in a later step."""

import pytest
from within.test_narrow_bands import coupled


@pytest.mark.xfail(strict=False, reason="bug 5372: no scout may open a file")
def test_a_first_localtime_fails_no_coupled_run(tmp_path):
    coupled(tmp_path, "sin(t)", guard="void *localtime(); long when = 0; if (t > 1) localtime(&when);")
