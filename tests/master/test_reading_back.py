"""What second copies cost their master in reads of the log, and in the rows that it holds for them."""

from collections import Counter

from support import toys
from support.stepping import Worker, World

from convoy.host.base.worker_messages import Create
from convoy.master.exact.sheet import Past
from convoy.wire.formats.records import Kind

SUPPLIERS = [f"s{number}" for number in range(4)]
SCENARIO = toys.ring(SUPPLIERS, 300)


def started():
    """Also gives a count of the reads of rows, by kind and first step."""
    world, reads = World(), Counter()
    for name in SUPPLIERS:
        world.supplier(name, hosts=1)
    log = world.submit(SCENARIO, scouts=False)

    def counting(kind, mark, limit, read=log.read):
        records = read(kind, mark, limit)[:1]
        if kind in (Kind.ROWS, Kind.DRAFT_ROWS):
            reads.update((kind, each) for each, _ in records)
        return records

    log.read = counting
    return world, log, reads


def test_the_log_is_never_read_for_second_copies_that_start_at_row_0():
    world, log, reads = started()
    world.finish()
    assert not reads
    assert log.rows() == toys.lockstep(SCENARIO)


def test_the_log_is_read_once_for_each_late_copy_and_once_to_save_its_drafts(one_copy_at_a_time):
    world, log, reads = started()
    world.finish()
    first, *later = reads.values()
    assert first == len(SUPPLIERS) + 2  # row 0 is saved before the rest of its record
    assert set(later) == {len(SUPPLIERS) + 1}
    assert log.rows() == toys.lockstep(SCENARIO)


def late_worker(delay_s):
    class Late(Worker):
        def send(self, message):
            self.host.after(delay_s * isinstance(message, Create), Worker.send, self, message)

    return Late


def test_second_copies_that_start_one_by_one_never_hold_whole_rows(one_copy_at_a_time, monkeypatch):
    monkeypatch.setattr("convoy.master.copies.feeder._PAST_BYTES", 200)
    world, log, _ = started()
    widths = {}

    def noting(past, *steps, sheet=Past.sheet):
        held = sheet(past, *steps)
        widths[past] = sum(rows.cells for rows in held.rows)
        return held

    monkeypatch.setattr(Past, "sheet", noting)
    world.until(lambda: log.status().computed_step > 200)
    for number, host in enumerate(world.hosts.values()):
        host.worker_type = late_worker(2.5 * number)
    world.finish()
    own_and_read = log.job.plan.groups[0].spec.output_cells + 1
    assert list(widths.values()) == [own_and_read] * len(SUPPLIERS)
    assert log.rows() == toys.lockstep(SCENARIO)
