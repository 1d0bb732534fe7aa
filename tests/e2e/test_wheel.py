"""The built wheel, installed outside the checkout. It borrows only this environment's libraries."""

import ast
import json
import re
import subprocess
import sys
import sysconfig
import tomllib
import venv
from importlib.metadata import packages_distributions
from pathlib import Path

ROOT = Path(__file__).parents[2]
SQL = "SELECT region, count(*) AS n FROM events GROUP BY region ORDER BY region"
ONLY_FOR_THOSE_WHO_HAVE_IT = {"IPython", "pandas", "polars"}


def test_an_installed_wheel_runs_the_main_job(tmp_path, ad_log, true_answer, monkeypatch):
    monkeypatch.delenv("PYTHONPATH", raising=False)

    def run(*command, cwd=tmp_path):
        return subprocess.check_output(command, cwd=cwd, text=True)

    run(sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", tmp_path, cwd=ROOT)
    venv.create(tmp_path / "env")
    python, foresum = tmp_path / "env/bin/python", tmp_path / "env/bin/foresum"
    (wheel,) = tmp_path.glob("*.whl")
    run(
        sys.executable, "-m", "pip", "--python", python, "install", "--no-index", "--no-deps", wheel
    )
    (packages,) = tmp_path.glob("env/lib/*/site-packages")
    (packages / "libraries.pth").write_text(sysconfig.get_path("purelib"))
    assert run(python, "-c", "import foresum; print(foresum.__file__)").startswith(str(packages))

    page = "foresum/web/static"
    assert all((packages / page / file.name).exists() for file in (ROOT / "src" / page).iterdir())

    job = '"$0" tables add events "$1" --wait >&2 && "$0" query --format=json "$2"'
    up = [foresum, "cluster", "up", "--workers=2", "--"]
    assert (
        json.loads(run(*up, "sh", "-c", job, foresum, ad_log, SQL)) == true_answer(SQL).to_pylist()
    )


def test_every_library_that_the_package_imports_is_declared():
    """One of an extra may be imported only by the modules that are named for that extra."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    providers, undeclared = packages_distributions(), set()
    for path in (ROOT / "src").rglob("*.py"):
        imported = set()
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imported |= {alias.name.partition(".")[0] for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                imported.add(node.module.partition(".")[0])
        extra = project["optional-dependencies"].get(path.stem.partition("_")[0], [])
        declared = {re.match(r"[\w-]+", line)[0] for line in project["dependencies"] + extra}
        for module in imported - {"foresum", *sys.stdlib_module_names, *ONLY_FOR_THOSE_WHO_HAVE_IT}:
            if declared.isdisjoint(name.lower().replace("_", "-") for name in providers[module]):
                undeclared.add(module)
    assert undeclared == set()
