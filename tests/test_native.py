"""Compiled code is built once, by one process, and nothing waits for it or fails without it."""

import os
import subprocess
import sys

import numpy as np
import pytest

from foresum.native import library
from foresum.scan.decode.vector import take

LOOPS = """
from foresum import native

@native.compiled
def total(values: native.Int64s) -> int:
    result = 0
    for i in range(len(values)):
        result += {}
    return result
"""
PRELUDE = """
import subprocess, sys, numpy as np, loops
from foresum import native
started, popen = [], subprocess.Popen
subprocess.Popen = lambda *args, **options: started.append(1) or popen(*args, **options)
"""
USE = "print(loops.total(np.arange(5)), len(started), 'numba' in sys.modules)"


@pytest.fixture
def start(tmp_path):
    (tmp_path / "loops.py").write_text(LOOPS.format("values[i]"))
    (tmp_path / "tmp").mkdir()

    def start(code):
        places = {"XDG_CACHE_HOME": str(tmp_path / "cache"), "TMPDIR": str(tmp_path / "tmp")}
        return subprocess.Popen(
            [sys.executable, "-B", "-c", PRELUDE + code],
            cwd=tmp_path,
            env=os.environ | places,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    return start


def said(process):
    return process.communicate()[0].strip()


def test_of_many_processes_one_compiles_and_again_only_if_the_file_is_damaged(start, tmp_path):
    outputs = map(said, [start(USE) for _ in range(3)])
    assert sorted(outputs) == ["10 0 False", "10 0 False", "10 1 False"]
    assert said(start(f"print(native.is_ready()); {USE}")) == "True\n10 0 False"
    (code,) = (tmp_path / "cache" / "foresum").glob("*.o")
    code.write_bytes(code.read_bytes()[:200])
    assert said(start(f"print(native.is_ready()); {USE}")) == "False\n10 1 False"


def test_the_compiler_runs_nothing_else_from_the_working_folder(start, tmp_path):
    for name in ("numba", "yaml", "cffi"):
        (tmp_path / f"{name}.py").write_text("open('was_run', 'w').close()")
    assert said(start(USE)) == "10 1 False"
    assert not (tmp_path / "was_run").exists()


def test_nor_does_a_spawned_process(start, tmp_path):
    code = """
from foresum.system import spawning
import multiprocessing.popen_spawn_posix, multiprocessing.resource_tracker
open("pickle.py", "w").write("open('was_run', 'w').close()")
with spawning() as context:
    child = context.Process(target=print, args=["done"])
    child.start()
    child.join()
"""
    assert said(start(code)) == "done"
    assert not (tmp_path / "was_run").exists()


@pytest.mark.parametrize("before", ["native.is_ready()", "native.library._folders()"])
def test_a_deleted_folder_is_made_again_even_during_a_compilation(start, before):
    code = f"import shutil; {before}; shutil.rmtree('cache'); print(loops.total(np.arange(5)))"
    assert said(start(code)) == "10"


def test_a_cache_that_others_can_write_is_passed_over(start, tmp_path):
    (tmp_path / "cache" / "foresum").mkdir(parents=True)
    (tmp_path / "cache" / "foresum").chmod(0o777)
    assert said(start(USE)) == "10 1 False"
    assert [path.parts[-3] for path in tmp_path.rglob("*.o")] == ["tmp"]


def test_with_nowhere_to_keep_code_it_is_never_ready(start, tmp_path):
    (tmp_path / "tmp").rmdir()
    for name in ("cache", "tmp"):
        (tmp_path / name).touch()
    assert said(start("print(native.is_ready(), len(started))")) == "False 0"


def test_code_that_does_not_compile_is_reported_and_not_tried_again_at_once(start, tmp_path):
    (tmp_path / "loops.py").write_text(LOOPS.format("np.ones(i)[0]") + "import numpy as np")
    assert "loops did not compile" in said(start(USE))
    output = said(start("print(native.is_ready(), len(started))"))
    assert "scans are slower" in output
    assert output.endswith("False 0")


@pytest.mark.parametrize("places", [np.arange(4), np.arange(4, dtype=np.uint32)[::2]])
def test_an_array_of_another_type_or_with_gaps_is_refused(places):
    with pytest.raises(TypeError):
        take(np.arange(9, dtype=np.uint32), places)


def test_code_is_named_by_every_constant_and_by_its_compilers(monkeypatch):
    def name():
        own = library.Library(__name__)
        own.functions.append(said)
        return own._name

    names = [name()]
    for value in 0.5, 0.25, (1, 2), (1, 3), np.arange(2000), np.arange(2000) % 1999:
        monkeypatch.setitem(globals(), "IMPORTED", value)
        names.append(name())
    monkeypatch.setattr(library, "compilers", lambda: ("another",), raising=False)
    assert len({*names, name(), name()}) == len(names) + 1


def test_shipped_code_runs_with_no_compiler_and_only_where_it_can(start, tmp_path):
    place = (
        f"import pathlib; native.library.SHIPPED = pathlib.Path({str(tmp_path / 'shipped')!r})\n"
    )
    shipping = f"import os; os.environ['PYTHONPATH'] = {str(tmp_path)!r}\n"
    shipping += "from foresum.native.ship import ship; ship(['loops'], native.library.SHIPPED)"
    assert said(start(place + shipping)) == ""
    if library._levels():
        assert said(start(f"{place}print(native.is_ready()); {USE}")) == "True\n10 0 False"
    older = "native.library.processor = lambda: ('x86-64', '+sse2')\n"
    found = "print(native.library.libraries['loops']._cached_code())"
    assert said(start(place + older + found)) == "None"
