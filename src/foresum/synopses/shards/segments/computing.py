"""The part of the loop that computes one register from others, as the kernel's nodes would.

A value means nothing where it is null. No whole number can overflow, as `assembly` has bounded
them. Where DuckDB might raise an error or show a sign that the loop would lose, the loop declines.
"""

from typing import Any

import numpy as np

from foresum.native import helper, routine
from foresum.native.memory import bytes_at, doubles_at, int64s_at
from foresum.scan.kernel.nodes import product_error
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.fetching import make_constant, rank_of, settle


@routine
def values_of(register: Any, count: Any) -> Any:
    """Gives the address of the register's values, of which there are then at least so many."""
    fields, values = int64s_at(register), int64s_at(register + m.VALUES_AT)
    if fields[m.IS_CONSTANT] and fields[m.FILLED] < count:
        value, fields[m.FILLED] = values[0], count
        for i in range(count):
            values[i] = value
    return register + m.VALUES_AT


@helper
def valid_of(at: Any, register: Any) -> Any:
    nulls = int64s_at(register)[m.NULLS]
    shared = at + (m.ONES_AT if nulls == m.NONE else m.ZEROS_AT)
    return bytes_at(register + m.VALID_AT if nulls == m.SOME else shared)


@helper
def stop(at: Any, status: Any) -> None:
    int64s_at(at)[m.STATUS] = max(int64s_at(at)[m.STATUS], status)


@routine
def mark_true(at: Any, register: Any, count: Any) -> None:
    values, valid = int64s_at(values_of(register, count)), valid_of(at, register)
    for i in range(count):
        bytes_at(at + m.MARKS_AT)[i] = valid[i] & (values[i] != 0)


@routine
def compute(at: Any, code: Any) -> None:
    op, out = code[m.OP], int64s_at(code[m.OUT])
    a, b, c = int64s_at(code[m.A]), int64s_at(code[m.B]), int64s_at(code[m.C])
    is_constant = a[m.IS_CONSTANT] & b[m.IS_CONSTANT] & c[m.IS_CONSTANT]
    count = 1 if is_constant else int64s_at(at)[m.CHOSEN_COUNT]
    out[m.NULLS], out[m.IS_CONSTANT], out[m.FILLED] = max(a[m.NULLS], b[m.NULLS]), is_constant, 1
    if op < m.COMPARE:
        if a[m.NULLS] | b[m.NULLS] | c[m.NULLS] or not _without_nulls(code, count):
            _with_nulls(at, code, count)
        return
    if out[m.NULLS] == m.SOME:
        valid, x, y = valid_of(at, code[m.OUT]), valid_of(at, code[m.A]), valid_of(at, code[m.B])
        for i in range(count):
            valid[i] = x[i] & y[i]
        settle(code[m.OUT], count)
    if out[m.NULLS] == m.ALL:
        make_constant(code[m.OUT], 0, False)
    elif op <= m.RANK:
        _order(at, code, count)
    elif op < m.TO_FLOAT:
        _whole(code, count)
    elif m.FLOAT_PLUS <= op <= m.PRODUCT_ERROR:
        _arithmetic(at, code, count)
    else:
        _unary(code, count)


@routine
def _without_nulls(code: Any, count: Any) -> bool:
    """Does the same as `_with_nulls` where no operand is null, and says whether it could."""
    op, out = code[m.OP], int64s_at(code[m.OUT] + m.VALUES_AT)
    if op == m.IS_NULL:
        make_constant(code[m.OUT], 0, True)
        return True
    is_true = int64s_at(code[m.A])[m.IS_CONSTANT] and int64s_at(code[m.A] + m.VALUES_AT)[0]
    if op == m.INDEX or (op == m.ONLY_IF and not is_true):
        return False
    b, c = int64s_at(values_of(code[m.B], count)), int64s_at(values_of(code[m.C], count))
    a, is_or = int64s_at(values_of(code[m.A], count)), code[m.X]
    for i in range(count if op == m.ONLY_IF else 0):
        out[i] = b[i]
    for i in range(count if op == m.JUNCTION else 0):
        out[i] = ((a[i] == is_or) | (b[i] == is_or)) == (is_or != 0)
    for i in range(count if op == m.CHOOSE else 0):
        mask = -np.int64(a[i] != 0)
        out[i] = b[i] & mask | c[i] & ~mask
    return True


@routine
def _with_nulls(at: Any, code: Any, count: Any) -> None:
    op, out = code[m.OP], int64s_at(code[m.OUT] + m.VALUES_AT)
    valid, x = bytes_at(code[m.OUT] + m.VALID_AT), code[m.X]
    a, has_a = int64s_at(values_of(code[m.A], count)), valid_of(at, code[m.A])
    b, has_b = int64s_at(values_of(code[m.B], count)), valid_of(at, code[m.B])
    c, has_c = int64s_at(values_of(code[m.C], count)), valid_of(at, code[m.C])
    for i in range(count if op == m.JUNCTION else 0):
        is_decided = (has_a[i] & (a[i] == x) | has_b[i] & (b[i] == x)) != 0
        out[i], valid[i] = is_decided == (x != 0), is_decided | has_a[i] & has_b[i]
    for i in range(count if op == m.CHOOSE else 0):
        mask = -np.int64(has_a[i] & (a[i] != 0))
        out[i], valid[i] = b[i] & mask | c[i] & ~mask, has_b[i] & mask | has_c[i] & ~mask
    for i in range(count if op == m.ONLY_IF else 0):
        out[i], valid[i] = b[i], has_b[i] & has_a[i] & (a[i] != 0)
    for i in range(count if op == m.IS_NULL else 0):
        out[i] = has_a[i] ^ 1
    for i in range(count if op == m.INDEX else 0):
        out[i] = (a[i] - x + 1) & -np.int64(has_a[i])
    if op in (m.IS_NULL, m.INDEX):
        int64s_at(code[m.OUT])[m.NULLS] = m.NONE
    else:
        settle(code[m.OUT], count)


@routine
def _order(at: Any, code: Any, count: Any) -> None:
    out, valid = int64s_at(code[m.OUT] + m.VALUES_AT), valid_of(at, code[m.OUT])
    a, b = int64s_at(values_of(code[m.A], count)), int64s_at(values_of(code[m.B], count))
    if code[m.OP] == m.COMPARE:
        less, same, more = code[m.X], code[m.Y], code[m.Z]
        for i in range(count):
            out[i] = less if a[i] < b[i] else same if a[i] == b[i] else more
        return
    signed_zeros = 0
    for i in range(count):
        out[i] = rank_of(a[i])
        signed_zeros |= valid[i] & (a[i] == m.BOTTOM)
    if signed_zeros and code[m.X]:
        stop(at, m.DECLINED)


@routine
def _whole(code: Any, count: Any) -> None:
    op, out, x, y = code[m.OP], int64s_at(code[m.OUT] + m.VALUES_AT), code[m.X], code[m.Y]
    a, b = int64s_at(values_of(code[m.A], count)), int64s_at(values_of(code[m.B], count))
    for i in range(count if op == m.PLUS else 0):
        out[i] = np.uint64(a[i]) + np.uint64(b[i])
    for i in range(count if op == m.MINUS else 0):
        out[i] = np.uint64(a[i]) - np.uint64(b[i])
    for i in range(count if op == m.TIMES else 0):
        out[i] = np.uint64(a[i]) * np.uint64(b[i])
    for i in range(count if op == m.DIVIDE else 0):
        quotient = (a[i] + (a[i] >> 63 & x - 1)) // x
        out[i] = a[i] - quotient * x if y else quotient
    for i in range(count if op == m.HALF else 0):
        out[i] = a[i] >> x & y


@routine
def _arithmetic(at: Any, code: Any, count: Any) -> None:
    op, out, valid = code[m.OP], doubles_at(code[m.OUT] + m.VALUES_AT), valid_of(at, code[m.OUT])
    a, b = doubles_at(values_of(code[m.A], count)), doubles_at(values_of(code[m.B], count))
    for i in range(count if op == m.FLOAT_PLUS else 0):
        out[i] = a[i] + b[i]
    for i in range(count if op == m.FLOAT_MINUS else 0):
        out[i] = a[i] - b[i]
    for i in range(count if op == m.FLOAT_TIMES else 0):
        out[i] = a[i] * b[i]
    for i in range(count if op == m.FLOAT_OVER else 0):
        out[i] = a[i] / b[i]
    for i in range(count if op == m.PRODUCT_ERROR else 0):
        out[i] = product_error(a[i], b[i])
    for i in range(count if code[m.X] else 0):
        out[i] = np.float32(out[i])
    endless = 0
    for i in range(count):
        endless |= valid[i] & (not abs(out[i]) < np.inf)
    if endless:
        stop(at, m.DECLINED)


@routine
def _unary(code: Any, count: Any) -> None:
    op, out, values = code[m.OP], doubles_at(code[m.OUT] + m.VALUES_AT), values_of(code[m.A], count)
    a, whole, unit = doubles_at(values), int64s_at(values), np.int64(code[m.X]).view(np.float64)
    for i in range(count if op == m.TO_FLOAT and not code[m.Y] else 0):
        out[i] = np.float64(whole[i]) / unit
    for i in range(count if op == m.TO_FLOAT and code[m.Y] else 0):
        out[i] = np.float32(whole[i])
    for i in range(count if op == m.NEGATIVE else 0):
        out[i] = -a[i]
    for i in range(count if op == m.ABSOLUTE else 0):
        out[i] = abs(a[i])
    for i in range(count if op == m.FLOOR else 0):
        out[i] = np.floor(a[i])
    for i in range(count if op == m.CEIL else 0):
        out[i] = np.ceil(a[i])
