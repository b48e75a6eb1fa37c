"""Peak memory of writing one result: PYTHONPATH=tests python export_memory.py FORMAT COLUMNS ROWS"""

import resource
import sys
import tempfile

import numpy as np
from support.client import plan_of

from convoy.client.results.result import Result
from convoy.client.results.selection import Selection
from convoy.scenario.model.interface import Variable

suffix, columns, rows = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
plan, count = plan_of([Variable(f"x{n}") for n in range(columns)], rows - 1), max(100_000 // columns, 1)


def blocks(_):
    for first in range(0, rows, count):
        size = min(count, rows - first)
        yield first, size, np.random.default_rng(first).random(size * columns).tobytes()


with tempfile.TemporaryDirectory() as folder:
    Result(plan, blocks, rows - 1, Selection()).write(f"{folder}/result.{suffix}")
print(*sys.argv[1:], f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000:.0f} MB")
