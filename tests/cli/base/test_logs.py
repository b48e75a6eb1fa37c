"""A service's log."""

import json
import subprocess
import sys

# Far more than a pipe holds, and nobody reads that pipe until the program has gone on.
PROGRAM = """
import logging
from convoy.cli.base.logs import start_logging
start_logging()
for number in range(5000):
    logging.info("line %s", "x" * 100, extra={"number": number})
logging.error("last", exc_info=ValueError("why"))
print("went on", flush=True)
"""


def test_a_log_that_blocks_holds_up_nothing_and_is_whole_at_exit():
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **pipes) as service:
        assert service.stdout.readline() == "went on\n"
        *lines, last = map(json.loads, service.stderr)
    assert [line["number"] for line in lines] == list(range(5000))
    assert last["traceback"] == "ValueError: why"


def test_a_flush_keeps_the_lines_that_an_exec_would_lose():
    program = PROGRAM.replace("start_logging()", "flush = start_logging()")
    program += "flush(); import os; os.execvp('true', ['true'])"
    service = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True)
    assert len(service.stderr.splitlines()) == 5001
