"""The compiler: `python -P -m foresum.native.build MODULE ROOT FILE`. Only it loads numba.

Each function gets a C entry point that takes an array as an address and a length. The object file
is loaded without numba's runtime, so code that would need it is refused here.
"""

import hashlib
import os
import sys
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from typing import Any

from llvmlite import binding as llvm
from numba.extending import register_jitable

from foresum.native import intrinsics
from foresum.native.library import Library, libraries, parameter_types, symbol, target_machine
from foresum.native.words import WORDS
from foresum.system import drafted

numba: Any = import_module("numba")  # its stubs lack half of what is used here
OPTIONS: dict[str, Any] = {"error_model": "numpy"}
INNER = OPTIONS | {"no_cfunc_wrapper": True}


def build(library: Library) -> bytes:
    if is_layered := bool(library.routines):
        # numba would optimise each function again for every caller, and take three times as long.
        os.environ["NUMBA_OPT"] = "0"
        numba.core.config.reload_config()
    parts = [library, *filter(None, (libraries.get(m.__name__) for m in library.included))]
    for function in (*WORDS, *(f for each in parts for f in (*each.helpers, *each.functions))):
        register_jitable(forceinline=True, **INNER)(function)
    routines = [
        register_jitable(forceinline=False, **INNER)(f) for each in parts for f in each.routines
    ]
    intrinsics.register(routines)
    for scope in map(vars, library.included):
        for name, value in list(scope.items()):
            if any(getattr(value, "__wrapped__", None) in each.functions for each in parts):
                scope[name] = value.__wrapped__
    module = llvm.parse_assembly("")
    for function in library.functions:
        entry = _entry_point(function)
        part = llvm.parse_assembly(entry.inspect_llvm())
        for each in (*part.functions, *part.global_variables):
            if each.name == entry.native_name:
                each.name = symbol(function)
            elif not each.is_declaration:
                each.linkage = "internal"
        module.link_in(part)
    machine = target_machine(is_wide=is_layered)
    tuning = llvm.create_pipeline_tuning_options(speed_level=3)
    tuning.slp_vectorization = True
    for _ in range(1 + is_layered):
        passes = llvm.create_pass_builder(machine, tuning)
        passes.getModulePassManager().run(module, passes)
    missing = [f.name for f in module.functions if f.is_declaration and f.name[:5] != "llvm."]
    if missing:
        raise ValueError(f"a function of {library.module} allocates or raises: it needs {missing}")
    return bytes(machine.emit_object(module))


def _entry_point(function: Callable[..., Any]) -> Any:
    names, arguments, types = [], [], []
    for i, kind in enumerate(parameter_types(function)):
        if kind is not None:
            names.append(f"address{i}")
            types.append(numba.types.CPointer(numba.from_dtype(kind)))
        names.append(f"number{i}")
        types.append(numba.int64)
        arguments.append(f"number{i}" if kind is None else f"carray(address{i}, number{i})")
    call = f"function({', '.join(arguments)})"
    body = f"return {call}" if function.__annotations__["return"] else f"{call}; return 0"
    scope: dict[str, Any] = {"function": function, "carray": numba.carray}
    exec(f"def entry({', '.join(names)}): {body}", scope)
    return numba.cfunc(numba.int64(*types), **OPTIONS)(scope["entry"])


def main(module: str, root: str, target: str) -> None:
    """`root` is the folder from which the module was imported. Nothing else is taken from it."""
    sys.path.append(root)
    import_module(module)
    sys.path.pop()
    code = build(libraries[module])
    with drafted(Path(target)) as draft:
        draft.write_bytes(hashlib.sha256(code).digest() + code)


if __name__ == "__main__":
    main(*sys.argv[1:])
