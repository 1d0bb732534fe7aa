# Everything is installed under .venv. Only Python 3.11 and make are needed.

PYTHON ?= $(shell command -v python3.11 || echo python3)
BIN := $(CURDIR)/.venv/bin
export PATH := $(BIN):$(PATH)
# Left to itself, pytest counts the cores of the host and not those that it may use.
export PYTEST_XDIST_AUTO_NUM_WORKERS ?= $(shell nproc 2>/dev/null || echo 2)

.PHONY: demo test test-wheel lint install clean

demo: install demo/logs
	"$(BIN)/foresum" cluster up --workers 4 --throttle -- sh examples/demo.sh demo/logs

test: .venv/dev .venv/bin/etcd .venv/bin/weed .venv/bin/promtool .venv/bin/helm
	"$(BIN)/pytest" -n auto --maxprocesses 12 --dist loadfile --no-loadscope-reorder

# The libraries' newest releases need a newer Python than .venv's, so `make test` never meets them.
test-wheel: | .venv/bin/pip
	sh scripts/newest-python.sh "$(CURDIR)/.venv/newest-python"
	sh scripts/try-wheel.sh "$(CURDIR)/.venv/newest-python/bin/python"

lint: .venv/dev
	"$(BIN)/ruff" check .
	"$(BIN)/ruff" format --check .
	"$(BIN)/mypy"
	"$(BIN)/lint-imports"

install: .venv/installed

clean:
	rm -rf .venv demo build dist

demo/logs: | install
	rm -rf demo/draft
	"$(BIN)/foresum" generate demo/draft --chunks 64 --rows 200000
	mv demo/draft $@

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | .venv/bin/pip
	"$(BIN)/pip" install --quiet --disable-pip-version-check --no-compile --editable .
	touch $@

.venv/dev: pyproject.toml | .venv/bin/pip
	"$(BIN)/pip" install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@ .venv/installed

.venv/bin/etcd: | .venv/bin/pip
	sh scripts/install-program.sh etcd etcd-server .venv/bin

.venv/bin/promtool: | .venv/bin/pip
	sh scripts/install-program.sh promtool prometheus .venv/bin

# The tests of S3 and of the chart need these, which are on conda-forge. Without them they are skipped.
.venv/bin/weed: PACKAGE = seaweedfs
.venv/bin/helm: PACKAGE = kubernetes-helm
.venv/bin/weed .venv/bin/helm: | .venv/bin/pip
	@if ! command -v micromamba >/dev/null; then echo "No micromamba, so no $(PACKAGE)"; \
	elif micromamba create -qy -p "$(CURDIR)/.venv/$(PACKAGE)" -c conda-forge $(PACKAGE); then \
	ln -s ../$(PACKAGE)/bin/$(@F) $@; else echo "$(PACKAGE) could not be installed"; fi
