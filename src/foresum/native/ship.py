"""Compiles every loop into the installation, so that no machine which runs it has to.

python -P -m foresum.native.ship
"""

import os
import platform
import re
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

from foresum.native.library import LEVEL, LEVELS, SHIPPED
from foresum.system import python_environment

LOOP = re.compile(rb"^@(native\.)?compiled$", re.MULTILINE)
COMPILE = """
import importlib, sys
from foresum import native
for module in sys.argv[1:]:
    importlib.import_module(module)
native.wait()
"""


def ship(modules: Sequence[str], folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)  # or the code in it would be taken as compiled
    with TemporaryDirectory() as cache:
        for level in LEVELS if platform.machine() == "x86_64" else [""]:
            environment = python_environment() | {"XDG_CACHE_HOME": cache, LEVEL: level}
            subprocess.run([sys.executable, "-c", COMPILE, *modules], env=environment, check=True)
        folder.mkdir()
        for code in Path(cache).glob("foresum/*.o"):
            shutil.copyfile(code, folder / code.name)


def _modules_with_loops() -> list[str]:
    root = Path(__file__).parents[1]
    paths = (path for path in root.rglob("*.py") if LOOP.search(path.read_bytes()))
    names = (path.relative_to(root.parent).with_suffix("") for path in paths)
    return sorted(str(name).replace(os.sep, ".") for name in names)


if __name__ == "__main__":
    ship(_modules_with_loops(), SHIPPED)
