import pytest

from convoy.wire.jobs.child import Session
from convoy.wire.messages.requests import GetRows, Rows


class Line:
    """A broker whose run has records of one size."""

    def __init__(self, record_bytes):
        self.record_bytes = record_bytes

    def ask(self, errand, request):
        return Rows([bytes(self.record_bytes)] * max(request.limit_bytes // self.record_bytes, 1), 0, False)


@pytest.mark.parametrize(("record_bytes", "records"), [(100, 128), (1000, 128), (64 << 10, 4), (1 << 20, 1)])
def test_a_page_is_bounded_in_records_as_well_as_bytes(record_bytes, records):
    session = Session(Line(record_bytes), 0)
    first, second = (len(session.ask(GetRows("b-1"), Rows).blocks) for _ in range(2))
    assert first < 200 and second == records
