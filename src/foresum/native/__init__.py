"""Hot loops, written in Python and run as machine code. Installing needs no compiler.

    @native.compiled
    def total(values: Int64s, count: int) -> int: ...

Such a function takes flat contiguous arrays and integers, and gives an integer or nothing. It may
not allocate or raise, and nothing checks its indexes. It may call what is in `words` and `memory`,
and the `helper`s and `routine`s of its own module and of those that it `include`s.

numba compiles each module once for a machine, in one process of its own, into an object file in the
user's cache. Nodes only load that file, which takes a twentieth of the time and memory of importing
numba. Until it exists `is_ready` is false, and callers on a query's path do the work another way.
"""

from foresum.native.library import (
    Bytes,
    Codes,
    Doubles,
    Flags,
    Int64s,
    address_of,
    await_compilers,
    compiled,
    has_loaded,
    helper,
    in_background,
    include,
    is_ready,
    on_demand,
    routine,
    wait,
)
from foresum.native.words import word

__all__ = [
    "Bytes",
    "Codes",
    "Doubles",
    "Flags",
    "Int64s",
    "address_of",
    "await_compilers",
    "compiled",
    "has_loaded",
    "helper",
    "in_background",
    "include",
    "is_ready",
    "on_demand",
    "routine",
    "wait",
    "word",
]
