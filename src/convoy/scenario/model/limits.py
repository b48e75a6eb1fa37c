"""How large a scenario may be. docs/scenarios.md states the same numbers."""

from convoy.errors import Refused

TOML_BYTES = 8 << 20
CSV_BYTES = 64 << 20
CSV_LINES = 2_000_000
CSV_CELLS = 20_000_000
SSP_FILE_BYTES = 32 << 20  # of each XML file, unpacked
SSP_ITEMS = 500_000  # elements, connectors, connections and values, with subsystems expanded

SCENARIOS = 100_000  # in a batch
UNITS = 1_000
VARIABLES = 1_000_000  # inputs and outputs of all units, used or not
CONNECTIONS = 50_000
EVENTS = 10_000
STEPS = 1_000_000_000
SAVES = 100  # moments at which a run's state is kept
ROW_CELLS = 65_536  # of the saved row, and of all the groups' input rows together
HISTORY_CELLS = 32 << 20  # the most rows that a connection reaches back, times the width of a row
# These two are also in fmi/native/call.h.
GROUP_CELLS = 1 << 24  # of all a group's outputs, kept or not, and of its connected inputs
GROUP_HISTORY_CELLS = 1 << 26  # that the connections inside a group hold back together
TABLES = 100
BUS_FRAMES = 50_000_000  # in one group of an MDF file
BUSES = 256  # in one group of an MDF file
TABLE_CELLS = 1_000_000  # times and values, of all a scenario's tables
TABLE_MAGNITUDE = 1e300  # so that no difference of two values overflows
PARAMETER_BYTES = 1 << 20  # of all a scenario's parameters
LABEL_CHARACTERS = 65_536  # of all a case's labels
MAP_PAIRS = 1_000  # of a connection
WILDCARD_PATTERNS = 5_000
PATTERN_TRIES = 10_000_000  # patterns with wildcards, times the names that they are tried on
NAME_BYTES = 200  # of a run, a unit or a table


def require(count: int, limit: int, what: str, advice: str = "") -> None:
    """Refuses a count that is over its limit."""
    if count > limit:
        raise Refused(f"{count:,} {what} are more than the limit of {limit:,}{advice and '; '}{advice}")
