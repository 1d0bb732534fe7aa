"""The records that Python shares with the compiled loop. Each is a row of int64.

The loop is a small machine that works a leaf at a time. It prunes the leaf and narrows its rows by
*tests*, and then runs *instructions* on *registers*, each of which has a value for every row left.
"""

from foresum.native.memory import LANES

LEAF_ROWS = 2048
ROOM = LEAF_ROWS + 64
"""A scratch array has so many items, as unpacking runs past the last row."""
LINE = 4 * LANES
TOP, BOTTOM = 2**63 - 1, -(2**63)

# The head of a page is four uint32. Its `SHAPE` has its width, flags and count of patches.
# A page of steps has its size in place of that count.
LEAST_CODE, MOST_CODE, SHAPE, CHECKSUM, HEAD_SIZE = range(5)
WIDTH_MASK, NULLS_BIT, STEPS_BIT, WIDE_PATCHES_BIT, PATCHES_SHIFT = 63, 64, 128, 256, 9
ROW_BITS = LEAF_ROWS.bit_length() - 1
# A process keeps three more for each page: its first word, the stamp of its last read, and a bit
# for each block that this read has checked.
START, READ_AT, CHECKED, NOTE_SIZE = range(4)

# These are the forms of a column, which `file.Stored` describes.
WHOLE, SCALED, SINGLE, DOUBLE, BITS, LISTED = range(6)

# One column of one segment is followed by its planes. `ENTRIES` and `NUMBERS` are addresses of the
# value and the shard's own number for each code. `UNPAID` is what is left to charge for them.
# `ORDER` has the codes in the order of their values.
# It and `NUMBERS` are 0 where they would only give each code back. `RESTS` may be 0 too.
FORM, IS_FLOAT, ORIGIN, LEAST, MOST, SCALE, CODES, HAS_NULLS, PLANES = range(9)
ENTRIES, NUMBERS, ORDER, DICTIONARY_BYTES, PAID_AT, UNPAID, RESTS, FIRST_PLANE = range(9, 17)
UNIT, HEADS, PAGES, NOTES, PLANE_SIZE = range(5)
MOST_PLANES, REST_PARTS = 5, 2**31
COLUMN_SIZE = FIRST_PLANE + MOST_PLANES * PLANE_SIZE

# A segment has a count of leaves, and the address of the row at which each starts.
LEAVES, STARTS, SEGMENT_SIZE = range(3)

# A test passes the values of a column whose ranks are from `LOW` to `HIGH`, and for which `TABLE`
# is true if it has one. `RANKS` has those of texts. The loop fills in the rest for each segment. If
# the codes from `FIRST` to `LAST` have gaps, `PASSED` counts those that pass before each of them.
SLOT, LOW, HIGH, NULL_PASSES, TABLE, RANKS, PASSED = range(7)
FIRST, LAST, LOW_EDGE, HIGH_EDGE, HAS_GAPS, IS_SETTLED, TEST_SIZE = range(7, 14)

# A table has a result for null, and then one for each `STEP` of values from `BASE` steps on.
# `RUNS` counts the changes of result up to each. `KNOWN` is 0 if only null gives null.
# The result changes only at multiples of `GRAIN`.
BASE, STEP, RESULTS, KNOWN, RUNS, GRAIN = range(6)

# A register begins with these fields. A constant has only `FILLED` copies of its value.
NULLS, IS_CONSTANT, FILLED = range(3)
VALUES_AT, VALID_AT, REGISTER_BYTES = 64, 64 + 8 * ROOM, 64 + 9 * ROOM
NONE, SOME, ALL = range(3)

# `OUT`, `A`, `B` and `C` are addresses of registers. `assembly` says what each operation takes.
OP, OUT, A, B, C, X, Y, Z, INSTRUCTION_SIZE = range(9)
LOAD, MAP, NARROW, UNLESS, NUMBER, EMIT, IDLE = range(7)
KEY, COUNT_ROWS, COUNT, SUM, FLOAT_SUM, BEST, BEST_OF, DISTINCT = range(7, 15)
JUNCTION, IS_NULL, CHOOSE, ONLY_IF, INDEX = range(15, 20)
COMPARE, RANK, PLUS, MINUS, TIMES, DIVIDE, HALF = range(20, 27)
TO_FLOAT, FLOAT_PLUS, FLOAT_MINUS, FLOAT_TIMES, FLOAT_OVER, PRODUCT_ERROR = range(27, 33)
NEGATIVE, ABSOLUTE, FLOOR, CEIL = range(33, 37)

# `LOAD` gives one of these. `AS_PRESENCE` only tells which rows are null.
AS_VALUE, AS_CODE, AS_NUMBER, AS_PRESENCE = range(4)

# A set of pairs of a group and a key's number is a list, or else a bitmap for each group.
PAIRS, PAIR_COUNT, PAIR_ROOM, BITMAPS, WORDS, GROUP_SHIFT, PAIR_SET_SIZE = range(7)

# The state of the loop. `COLUMNS` has, by slot, the address of that column of the first segment.
SEGMENTS, SEGMENT_COUNT, COLUMNS, TESTS, TEST_COUNT, CODE, CODE_COUNT = range(7)
TOTALS, LANE_STRIDE, STAMP, BYTES_READ, STATUS, EMITTED, EMIT_ROOM = range(7, 14)
SEGMENT, LEAF, NEXT_LEAF, ROWS, CHOSEN_COUNT, FIXED_GROUP, IS_ONE_GROUP = range(14, 21)
# The first `TRIAL_COUNT` instructions read no page, and only find the leaf's `IDLENESS`. The loop
# passes over the other leaves if it `WANTS_IDLE`, or else over those, whose bits `SPARED` collects.
TRIAL_COUNT, IDLENESS, WANTS_IDLE, SPARED, STATE_SIZE = range(21, 26)
IDLE_BIT, ZEROS_BIT, BUSY = 1, 2, 4
# Its scratch arrays follow it, at these bytes.
ONES_AT, ZEROS_AT, MARKS_AT = (256 + n * ROOM for n in range(3))
CHOSEN_AT, CODES_AT, GROUPS_AT, PLACES_AT, RIVALS_AT, RIVAL_GROUPS_AT = (
    256 + (3 + 4 * n) * ROOM for n in range(6)
)
LOWS_AT, HIGHS_AT, SPARE_REGISTER_AT = (256 + (27 + 8 * n) * ROOM for n in range(3))
SET_BITS_AT = SPARE_REGISTER_AT + REGISTER_BYTES
SPARE_LINES_AT = SET_BITS_AT + 256 * 32
REGISTERS_AT = SPARE_LINES_AT + 3 * LINE

# The loop ends with one of these. After `FULL` it can go on, once its tables have been grown.
DONE, FULL, OUT_OF_WINDOW, DECLINED, DAMAGED = range(5)
