"""The service that prunes an archive is edited to give it a bucket's keys."""

from contextlib import suppress

import pytest
from fleet.test_deploy import SITES, write

from convoy.errors import Refused


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5348: it is written unchecked")
def test_writing_again_loses_no_edit_of_it(tmp_path):
    write(tmp_path, sites := f'archive = ["/mnt/a", "/mnt/b"]\n{SITES}')
    path = next(tmp_path.rglob("convoy-archive-prune.service"))
    path.write_text(edited := path.read_text() + "EnvironmentFile=/etc/convoy/s3.env\n")
    with suppress(Refused):
        write(tmp_path, sites)
    assert edited in [each.read_text() for each in path.parent.iterdir()]
