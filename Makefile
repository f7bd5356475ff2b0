# Needs Linux and Python 3.11 or later. Select another interpreter with `make PYTHON=python3.13`.
PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
DEV_INSTALLED := .venv/.dev-installed
FLOWER_INSTALLED := build/flower/.installed
# A test worker runs whole clusters, so it gets two cores. `nproc` would obey OMP_NUM_THREADS.
TEST_WORKERS ?= $(shell cores=$$(OMP_NUM_THREADS= nproc); echo $$((cores >= 32 ? 16 : (cores + 1) / 2)))

.PHONY: install demo check test programs lint lock

# With PYTHONDONTWRITEBYTECODE, every start of an editable installation would compile the sources.
install: $(INSTALLED)
	@$(BIN)/python -m compileall -q src
	@$(BIN)/python -c 'from rookfl.etcd_supervisor.binary import resolve_etcd_binary as r; r()'

demo: install
	$(BIN)/rookfl demo

# The linters and the unit tests.
check: lint programs
	$(BIN)/pytest --numprocesses auto --dist worksteal tests/unit

test: lint programs $(FLOWER_INSTALLED)
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist worksteal

# Installs nginx, Chromium and the other programs of the tests, unless they are on PATH.
programs: install $(DEV_INSTALLED)
	$(BIN)/python -m tests.programs

lint: install $(DEV_INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

# Pins the newest dependencies. Run it with Python 3.11, the oldest supported version.
lock:
	$(PYTHON) -m venv --clear build/lock
	build/lock/bin/pip install --quiet --editable '.[dev]'
	build/lock/bin/pip freeze --exclude-editable | sed 's/+.*//' > requirements.lock

$(INSTALLED): pyproject.toml requirements.lock
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("rookfl needs Python 3.11 or later; set PYTHON")'
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements.lock --editable .
	touch $@

$(DEV_INSTALLED): $(INSTALLED)
	$(BIN)/pip install --quiet --constraint requirements.lock --editable '.[dev]'
	touch $@

# Flower's pins conflict with the servers'. This environment also has only the SDK's dependencies.
$(FLOWER_INSTALLED): examples/flower/requirements.txt
	$(PYTHON) -m venv --clear build/flower
	build/flower/bin/pip install --quiet --requirement $<
	build/flower/bin/pip install --quiet --no-deps --editable .
	touch $@
