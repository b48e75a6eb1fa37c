import pytest
from support import snippets
from support.fmi import DATE, STEP_S, started, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.runner import process
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care

HEADERS = "dirent dlfcn errno fenv malloc math pthread signal sys/socket sys/stat sys/time sys/shm"


@pytest.fixture(autouse=True, scope="session")
def _where_runners_work(tmp_path_factory):
    try:
        process.start(tmp_path_factory.mktemp("runner")).close()
    except OSError as error:
        pytest.skip(f"this machine has no runners: {error}")


@pytest.fixture
def model(tmp_path):
    def build(top="", start="", step="", **more):
        top = "".join(f"#include <{name}.h>\n" for name in HEADERS.split()) + top
        return unpack(
            snippets.build(tmp_path / "m.fmu", top, start, step, link=["-lm"], **more), tmp_path / "m"
        )

    return build


@pytest.fixture
def contained(tmp_path):
    """Starts a group in a runner, from a model or from members."""
    groups = []

    def make(*members, date=DATE, line=0):
        members = [each if isinstance(each, tuple) else unit(each) for each in members]
        spec = GroupSpec(STEP_S, tuple(each for _, each in members), 1, len(members))
        groups.append(
            ContainedGroup(spec, [each for each, _ in members], tmp_path, care=Care(date=date), line=line)
        )
        return started(groups[-1])

    yield make
    for group in groups:
        group.close()
