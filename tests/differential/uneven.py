"""Makes a log differ from file to file, from day to day and from group to group.

A column that is random in each row looks alike in any large part of a table. Real logs have whole
days with no values, and synopses leave out what is the same in all of a part.
"""

from random import Random

FLOATS = ["NULL", "NULL", "0", "-0.0e0", "'inf'", "'-inf'", "'-inf'", "'nan'"]
NUMBERS, FLAGS = ["NULL", "NULL", "0"], ["false", "false", "NULL", "true"]
VALUES = {
    "price": ("BIGINT", NUMBERS),
    "delay": ("INT", NUMBERS),
    "cash": ("DECIMAL(12, 3)", NUMBERS),
    "bid": ("DOUBLE", FLOATS),
    "won": ("BOOLEAN", FLAGS),
    "clicked": ("BOOLEAN", FLAGS),
    "shop": ("INT", NUMBERS),
    "device": ("VARCHAR", ["NULL", "''"]),
    "item": ("VARCHAR", ["NULL", "''"]),
    "user_id": ("BIGINT", ["NULL", "0"]),
}
"""Each column's type, and the values that may fill a part. One `user_id` empties most shards."""
KEYS = "shop", "device", "item", "user_id"
FILES = 10
"""The seed places its parts among so many."""


def uneven(rows: str, columns: list[str], number: int, seed: int) -> str:
    """The query of file `number`, with some parts of its `columns` filled with one value each."""
    dice, filled = Random(f"uneven {seed}"), []
    is_empty = number == dice.randrange(1, 2 * FILES)
    for name, (kind, values) in VALUES.items():
        parts = [_part(dice, number, name in KEYS) for _ in range(dice.choice([1, 1, 2]))]
        cases = [f"WHEN {part} THEN {dice.choice(values)}::{kind}" for part in parts]
        if name in columns:
            filled.append(f"CASE {' '.join(cases)} ELSE {name} END AS {name}")
    return f"SELECT * REPLACE ({', '.join(filled)}) FROM ({rows}) WHERE {not is_empty}"


def _part(dice: Random, number: int, is_key: bool) -> str:
    """A key keeps its values in most of the table, or few queries would have groups."""
    file, day = dice.randrange(FILES), dice.randint(1, 5)
    small = [f"{number} = {file}", f"day(ts) = {day}", "false"]
    ends = [f"{number} >= {dice.randint(2, 7)}", f"{number} < {dice.choice([2, 5, 7, 7, 8])}"]
    groups = ["device = 'phone'", "shop < 0", "user_id = 0", f"device = 'tv' AND day(ts) >= {day}"]
    return dice.choice(small if is_key else small + ends * 4 + groups)
