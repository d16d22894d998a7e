PYTHON ?= python3
BIN := .venv/bin
# Each worker may run a cluster, so more than this many only compete with one another.
MAX_TEST_WORKERS := 8

export OPENBLAS_NUM_THREADS := 1

.PHONY: install demo test lint

install: .venv/.installed

.venv/.installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --disable-pip-version-check \
		--constraint constraints.txt --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/choiceledger demo

# Compiling first keeps every worker from compiling the same kernels.
test: install
	$(BIN)/python -c 'from choiceledger.search.resident_vectors import warm_up; warm_up()'
	$(BIN)/pytest --numprocesses "$$(nproc 2>/dev/null || echo 2)" \
		--maxprocesses $(MAX_TEST_WORKERS) --dist loadfile

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
