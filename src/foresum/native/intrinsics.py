"""The machine code of the functions in `native.memory`. Only the compiler imports this."""

from collections.abc import Callable
from importlib import import_module
from typing import Any

from llvmlite import ir

from foresum.native import memory

numba: Any = import_module("numba")
extending: Any = import_module("numba.extending")
cgutils: Any = import_module("numba.core.cgutils")
_WORD = ir.IntType(32)


def register() -> None:
    types = numba.types
    for function, element in [
        (memory.bytes_at, types.uint8),
        (memory.codes_at, types.uint32),
        (memory.int64s_at, types.int64),
        (memory.doubles_at, types.float64),
    ]:
        _define(function, types.CPointer(element), lambda b, kind, at: b.inttoptr(at, kind))
    _define(memory.count_bits, types.int64, lambda b, _, value: b.ctpop(value))
    _define(memory.prefetch, types.none, _prefetch)
    _define(memory.unpack_lanes, types.none, _unpack_lanes)
    extending.overload(memory.as_array, jit_options={"forceinline": True})(
        lambda pointer, length: lambda pointer, length: numba.carray(pointer, length)
    )


def _define(function: Callable[..., Any], result: Any, emit: Callable[..., Any]) -> None:
    """`emit` is given the builder, the type of the result, and each argument as an int64."""
    parameters = [numba.int64] * function.__code__.co_argcount
    templates = import_module("numba.core.typing.templates")
    members = {"key": function, "cases": [result(*parameters)]}
    templates.infer_global(function)(type("Typing", (templates.ConcreteTemplate,), members))

    def lower(context: Any, builder: Any, _: Any, args: Any) -> Any:
        return emit(builder, context.get_value_type(result), *args) or context.get_dummy_value()

    extending.lower_builtin(function, *parameters)(lower)


def _prefetch(builder: Any, _: Any, address: Any) -> None:
    place = builder.inttoptr(address, ir.IntType(8).as_pointer())
    kind = ir.FunctionType(ir.VoidType(), [place.type, _WORD, _WORD, _WORD])
    call = cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0")
    builder.call(call, [place, _WORD(0), _WORD(2), _WORD(1)])


def _unpack_lanes(
    builder: Any, _: Any, source: Any, shift: Any, mask: Any, base: Any, target: Any
) -> None:
    lanes = ir.VectorType(_WORD, memory.LANES)

    def spread(value: Any) -> Any:
        one = builder.insert_element(lanes(None), builder.trunc(value, _WORD), _WORD(0))
        return builder.shuffle_vector(one, one, lanes(None))

    def place(address: Any) -> Any:
        return builder.inttoptr(address, lanes.as_pointer())

    low = builder.load(place(source), align=4, typ=lanes)
    high = builder.load(
        place(builder.add(source, source.type(4 * lanes.count))), align=4, typ=lanes
    )
    high = builder.shl(builder.add(high, high), spread(builder.sub(shift.type(31), shift)))
    value = builder.and_(builder.or_(builder.lshr(low, spread(shift)), high), spread(mask))
    builder.store(builder.add(value, spread(base)), place(target), align=4)
