#!/bin/sh
# try-wheel.sh PYTHON
# Install the project as a user would: from a wheel, in a new environment, with the newest libraries
# that this Python can have. Then compile its loops, and run the README and the tutorial on it.
set -eu
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$1" -m venv "$work/env"
python=$work/env/bin/python
export PIP_DISABLE_PIP_VERSION_CHECK=1
"$python" -m pip wheel --quiet --no-deps --wheel-dir "$work" .
"$python" -m pip install --quiet --only-binary :all: "$work"/foresum-*.whl \
    pytest pytest-asyncio pytest-timeout
"$python" -c 'import sys, numpy; print("Python", sys.version.split()[0], "numpy", numpy.__version__)'
"$python" -c 'import foresum.worker.node, foresum.native as native; native.wait(); assert native.is_ready()'
"$python" -m pytest --quiet --noconftest -p no:cacheprovider --basetemp "$work/tests" tests/e2e/test_manual.py
