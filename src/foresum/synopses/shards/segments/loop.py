"""The one compiled loop that reads segments. `machine` describes what it is given."""

from typing import Any

import numpy as np

from foresum.native import compiled, helper, in_background, include, routine
from foresum.native.memory import bytes_at, codes_at, int64s_at
from foresum.scan.decode import hashing
from foresum.scan.kernel import nodes
from foresum.synopses.shards.segments import adding, computing, extremes, fetching, pages, selecting
from foresum.synopses.shards.segments import machine as m

in_background(__name__)
include(__name__, m, pages, fetching, selecting, computing, adding, extremes, hashing, nodes)


@compiled
def wait() -> None:
    """Returns once the loop has been compiled, which takes a new machine about half a minute."""


@compiled
def run(at: int, only_counts: int) -> int:
    """Goes on from the state's segment and leaf, until it ends or has a status other than `DONE`.

    It gives the rows of the leaves that it did not prune. With `only_counts`, it reads no page.
    """
    state, met = int64s_at(at), 0
    while state[m.SEGMENT] < state[m.SEGMENT_COUNT]:
        segment = int64s_at(state[m.SEGMENTS] + 8 * m.SEGMENT_SIZE * state[m.SEGMENT])
        leaves, starts = segment[m.LEAVES], codes_at(segment[m.STARTS])
        if leaves and not selecting.enter_segment(at):  # one with none may have no records
            leaves = 0
        leaf = selecting.next_leaf(at, state[m.LEAF], leaves)
        while leaf < leaves:
            state[m.LEAF], state[m.NEXT_LEAF] = leaf, selecting.next_leaf(at, leaf + 1, leaves)
            state[m.ROWS] = np.int64(starts[leaf + 1] - starts[leaf])
            if not only_counts:
                _run_leaf(at)
            met += state[m.ROWS]
            leaf = state[m.LEAF] = state[m.NEXT_LEAF]
            if state[m.STATUS]:
                return int(met)
        state[m.SEGMENT], state[m.LEAF] = state[m.SEGMENT] + 1, 0
    return met


@helper
def _run_leaf(at: Any) -> None:
    state, trials = int64s_at(at), int64s_at(at)[m.TRIAL_COUNT]
    if trials:
        state[m.CHOSEN_COUNT], state[m.IDLENESS] = 1, m.IDLE_BIT
        _run_code(at, np.int64(0), trials)
        idleness, state[m.IDLENESS] = state[m.IDLENESS] % m.BUSY, 0
        if (idleness != 0) != (state[m.WANTS_IDLE] != 0):
            state[m.SPARED] |= idleness
            state[m.BYTES_READ] += 4 * m.HEAD_SIZE
            return
    selecting.choose_rows(at)
    state[m.FIXED_GROUP], state[m.IS_ONE_GROUP] = 0, 1
    _run_code(at, trials, state[m.CODE_COUNT])


@routine
def _run_code(at: Any, place: Any, end: Any) -> None:
    state = int64s_at(at)
    while place < end and state[m.CHOSEN_COUNT] and state[m.STATUS] <= m.FULL:
        code = int64s_at(state[m.CODE] + 8 * m.INSTRUCTION_SIZE * place)
        if code[m.OP] >= m.JUNCTION:
            computing.compute(at, code)
        elif code[m.OP] >= m.KEY:
            _add(at, code)
        else:
            place += _move(at, code)
        place = end if state[m.IDLENESS] == m.BUSY else place + 1


@helper
def _move(at: Any, code: Any) -> Any:
    """Gives the number of instructions to skip."""
    op, count = code[m.OP], int64s_at(at)[m.CHOSEN_COUNT]
    if op == m.LOAD:
        fetching.load(at, fetching.column_at(at, code[m.X]), code[m.Y], code[m.OUT])
    elif op == m.MAP:
        fetching.map_column(
            at, fetching.column_at(at, code[m.X]), int64s_at(code[m.Y]), code[m.OUT]
        )
    elif op == m.NUMBER:
        adding.number(at, code)
    elif op == m.EMIT:
        _emit(at, code)
    elif op == m.IDLE:
        _try_idle(at, code)
    elif op == m.NARROW:
        computing.mark_true(at, code[m.A], count)
        selecting.narrow(at)
    else:
        count = 1 if int64s_at(code[m.A])[m.IS_CONSTANT] else count
        computing.mark_true(at, code[m.A], count)
        if not selecting.count_set(at + m.MARKS_AT, count):
            fetching.make_constant(code[m.OUT], 0, False)
            return code[m.X]
    return 0


@helper
def _try_idle(at: Any, code: Any) -> None:
    """Ends the trial unless a register is null, or is zero where X allows that."""
    state, fields = int64s_at(at), int64s_at(code[m.A])
    if fields[m.NULLS] != m.ALL:
        state[m.IDLENESS] |= m.ZEROS_BIT
        if not code[m.X] or int64s_at(code[m.A] + m.VALUES_AT)[0]:
            state[m.IDLENESS] = m.BUSY


@helper
def _add(at: Any, code: Any) -> None:
    op = code[m.OP]
    if op == m.KEY:
        adding.add_key(at, code)
    elif op == m.COUNT_ROWS:
        adding.count_rows(at)
    elif op <= m.SUM:
        adding.add_whole(at, code)
    elif op == m.FLOAT_SUM:
        adding.add_floats(at, code)
    elif op == m.DISTINCT:
        adding.add_pairs(at, code)
    elif op == m.BEST_OF:
        extremes.keep_best_of(at, code)
    else:
        extremes.keep_best(at, code)


@routine
def _emit(at: Any, code: Any) -> None:
    """Appends a register to the values at X and the flags at Y. Z is set for the leaf's last."""
    state, count = int64s_at(at), int64s_at(at)[m.CHOSEN_COUNT]
    values, valid = (
        int64s_at(computing.values_of(code[m.A], count)),
        computing.valid_of(at, code[m.A]),
    )
    out, flags = int64s_at(code[m.X] + 8 * state[m.EMITTED]), bytes_at(code[m.Y] + state[m.EMITTED])
    for i in range(count):
        out[i], flags[i] = values[i] & -np.int64(valid[i]), valid[i]
    state[m.EMITTED] += count * code[m.Z]
    if state[m.EMITTED] + m.LEAF_ROWS > state[m.EMIT_ROOM]:
        computing.stop(at, m.FULL)
