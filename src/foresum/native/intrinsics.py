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
_LANES = ir.VectorType(_WORD, memory.LANES)
_SLICE, _FLAGS = ir.IntType(memory.LANES), ir.VectorType(ir.IntType(1), memory.LANES)
_kept_apart: list[str] = []


def register(routines: list[Callable[..., Any]]) -> None:
    """numba has no option against inlining, so a routine is marked when it uses any of these."""
    mangled = import_module("numba.core.itanium_mangler").mangle_identifier
    _kept_apart.extend(f"_Z{mangled(f'{f.__module__}.{f.__name__}')[:-1]}" for f in routines)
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
    _define(memory.add_up_lanes, types.none, _add_up_lanes)
    _define(memory.pack_lanes, types.none, _pack_lanes)
    _define(memory.slice_lanes, types.none, _slice_lanes)
    _define(memory.join_slices, types.none, _join_slices)
    _define(memory.bit_length, types.int64, _bit_length)
    _define(memory.bits_at, types.int64, _bits_at)
    _define(memory.lowest_bit, types.int64, lambda b, _, value: b.cttz(value, ir.IntType(1)(0)))
    _define(memory.narrow_product, types.uint32, _narrow_product)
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
        if builder.function.name.startswith(tuple(_kept_apart)):
            builder.function.attributes.add("noinline")
        return emit(builder, context.get_value_type(result), *args) or context.get_dummy_value()

    extending.lower_builtin(function, *parameters)(lower)


def _bits_at(builder: Any, kind: Any, address: Any) -> Any:
    flags = ir.VectorType(ir.IntType(8), 64)
    found = builder.load(builder.inttoptr(address, flags.as_pointer()), align=1, typ=flags)
    return builder.bitcast(builder.icmp_unsigned("!=", found, flags([0] * 64)), kind)


def _narrow_product(builder: Any, kind: Any, a: Any, b: Any) -> Any:
    return builder.mul(builder.trunc(a, kind), builder.trunc(b, kind))


def _prefetch(builder: Any, _: Any, address: Any) -> None:
    place = builder.inttoptr(address, ir.IntType(8).as_pointer())
    kind = ir.FunctionType(ir.VoidType(), [place.type, _WORD, _WORD, _WORD])
    call = cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0")
    builder.call(call, [place, _WORD(0), _WORD(2), _WORD(1)])


def _unpack_lanes(
    builder: Any, _: Any, source: Any, shift: Any, mask: Any, base: Any, target: Any
) -> None:
    low, high = _load(builder, source, 0), _load(builder, source, 1)
    high = builder.shl(
        builder.add(high, high), _spread(builder, builder.sub(shift.type(31), shift))
    )
    value = builder.or_(builder.lshr(low, _spread(builder, shift)), high)
    value = builder.add(builder.and_(value, _spread(builder, mask)), _spread(builder, base))
    builder.store(value, _row(builder, target, 0), align=4)


def _pack_lanes(builder: Any, _: Any, source: Any, shift: Any, mask: Any, target: Any) -> None:
    value = builder.and_(_load(builder, source, 0), _spread(builder, mask))
    low = builder.or_(_load(builder, target, 0), builder.shl(value, _spread(builder, shift)))
    half = builder.lshr(value, _LANES([1] * memory.LANES))
    high = builder.lshr(half, _spread(builder, builder.sub(shift.type(31), shift)))
    for row, words in enumerate((low, high)):
        builder.store(words, _row(builder, target, row), align=4)


def _bit_length(builder: Any, kind: Any, value: Any) -> Any:
    return builder.sub(kind(64), builder.ctlz(value, ir.IntType(1)(0)))


def _slice_lanes(builder: Any, _: Any, source: Any, width: Any, target: Any) -> None:
    row, slices = _load(builder, source, 0), builder.inttoptr(target, _SLICE.as_pointer())
    with cgutils.for_range(builder, width) as bit:
        flags = builder.trunc(builder.lshr(row, _spread(builder, bit.index)), _FLAGS)
        builder.store(builder.bitcast(flags, _SLICE), builder.gep(slices, [bit.index]), align=1)


def _join_slices(builder: Any, _: Any, source: Any, width: Any, target: Any) -> None:
    slices = builder.inttoptr(source, _SLICE.as_pointer())
    row, unit = (cgutils.alloca_once_value(builder, _LANES([n] * memory.LANES)) for n in (0, 1))
    with cgutils.for_range(builder, width) as bit:
        flags = builder.load(builder.gep(slices, [bit.index]), align=1, typ=_SLICE)
        before, added = builder.load(row), builder.load(unit)
        after = builder.select(builder.bitcast(flags, _FLAGS), builder.or_(before, added), before)
        builder.store(after, row)
        builder.store(builder.add(added, added), unit)
    builder.store(builder.load(row), _row(builder, target, 0), align=4)


def _add_up_lanes(builder: Any, _: Any, address: Any, rows: Any, start: Any) -> None:
    def shuffled(value: Any, places: list[int]) -> Any:
        return builder.shuffle_vector(value, _LANES([0] * memory.LANES), _LANES(places))

    carry = cgutils.alloca_once_value(builder, _spread(builder, start))
    with cgutils.for_range(builder, rows) as row:
        at = builder.add(address, builder.mul(row.index, address.type(4 * memory.LANES)))
        sums, before = _load(builder, at, 0), builder.load(carry)
        for step in (1 << power for power in range(memory.LANES.bit_length() - 1)):
            earlier = [i - step if i >= step else memory.LANES + i for i in range(memory.LANES)]
            sums = builder.add(sums, shuffled(sums, earlier))
        builder.store(builder.add(sums, before), _row(builder, at, 0), align=4)
        builder.store(builder.add(before, shuffled(sums, [memory.LANES - 1] * memory.LANES)), carry)


def _spread(builder: Any, value: Any) -> Any:
    one = builder.insert_element(_LANES(None), builder.trunc(value, _WORD), _WORD(0))
    return builder.shuffle_vector(one, one, _LANES(None))


def _row(builder: Any, address: Any, row: int) -> Any:
    address = builder.add(address, address.type(4 * memory.LANES * row))
    return builder.inttoptr(address, _LANES.as_pointer())


def _load(builder: Any, address: Any, row: int) -> Any:
    return builder.load(_row(builder, address, row), align=4, typ=_LANES)
