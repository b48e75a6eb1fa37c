PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
NATIVE := $(wildcard src/convoy/*/native/* src/convoy/fmi/runner/*.[ch] src/convoy/fmi/wine/*.[ch])
PIP_INSTALL := pip install --quiet --disable-pip-version-check

.PHONY: demo install test test-heavy test-all hunt search soak lint client-wheel wheel-demo bench-smoke

demo: $(VENV)/.installed
	$(BIN)/convoy demo

install: $(VENV)/.installed

# A fleet needs about two cores.
WORKERS ?= $$(( ($$(nproc) + 1) / 2 ))
PYTEST := $(BIN)/pytest -q -ra -n $(WORKERS) --dist loadgroup --no-loadscope-reorder \
	-p support.longest_first --durations=25

test: $(VENV)/.developing
	$(PYTEST) -m "not heavy"

# Tests that take long, or gigabytes.
test-heavy: $(VENV)/.developing
	$(PYTEST) -m heavy

# A moment of each benchmark, to show that it still runs. Its figures mean nothing.
bench-smoke: $(VENV)/.developing
	$(PYTEST) bench

# Those three in one pool of workers, so that none waits for the end of another.
TESTS ?= tests bench
test-all: $(VENV)/.developing
	$(PYTEST) $(TESTS)

# A hunt for tests that fail only now and then: on crowded cores, with random stops and faster models.
ROUNDS ?= 20
hunt: WORKERS = $$(nproc)
hunt: $(VENV)/.developing
	status=0; for seed in $$(seq $(FIRST) $$(($(FIRST) + $(ROUNDS) - 1))); do \
	    $(PYTEST) -p support.shake --shake $$seed $(TESTS) || status=1; \
	done; exit $$status

# A long search for bugs, with SEEDS stories of each simulator from the seed FIRST on.
SEEDS ?= 2000
FIRST ?= 0
search: $(VENV)/.developing
	status=0; for main in tests/sim/__main__.py tests/sim/*/__main__.py; do \
	    PYTHONPATH=tests $(BIN)/python -m $$(dirname $${main#tests/} | tr / .) --first $(FIRST) --seeds $(SEEDS) || status=1; \
	done; exit $$status

# Each kind of model at full length, and at ten times that.
soak: $(VENV)/.developing
	$(BIN)/python -m bench soak

lint: $(VENV)/.developing
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# The client alone, for any system, into dist/.
client-wheel: $(VENV)/.developing
	CONVOY_CLIENT_ONLY=1 $(BIN)/python -m build --quiet

# Builds the sdist and from it the wheel, and runs the demo from that wheel alone, outside the checkout.
wheel-demo: $(VENV)/.developing
	scratch=$$(mktemp -d) && trap 'rm -rf "$$scratch"' EXIT && \
	$(BIN)/python -m build --quiet --outdir "$$scratch" && cd "$$scratch" && \
	$(PYTHON) -m venv venv && venv/bin/$(PIP_INSTALL) *.whl && venv/bin/convoy demo

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml setup.py $(NATIVE) | $(BIN)/pip
	$(BIN)/$(PIP_INSTALL) --editable .
	$(BIN)/python -m compileall -q src
	@touch $@

$(VENV)/.developing: pyproject.toml setup.py $(NATIVE) | $(BIN)/pip
	$(BIN)/$(PIP_INSTALL) --editable '.[dev]'
	$(BIN)/python -m compileall -q src
	@touch $@ $(VENV)/.installed
