#!/bin/sh
# newest-python.sh FOLDER
# Put in the folder conda-forge's newest Python for which all the project's libraries have wheels.
set -eu
cd "$(dirname "$0")/.."

below=4
until [ "$below" = 3.12 ]; do
    rm -rf "$1"
    micromamba create -qy -p "$1" -c conda-forge "python<$below" pip
    if "$1/bin/python" -m pip install --quiet --dry-run --only-binary :all: .; then exit; fi
    below=$("$1/bin/python" -c 'import sys; print(*sys.version_info[:2], sep=".")')
done
echo "The libraries have no wheels for Python 3.12 or later." >&2
exit 1
