import random

from foresum.ledger import Record, keys_under
from foresum.ledger.indexed import Records


def test_the_index_lists_what_a_search_would():
    dice, records = random.Random(1), Records()
    keys = [f"{kind}/{number}" for kind in ("a", "a/b", "b", "c") for number in range(6)]
    for revision in range(500):
        chosen = dice.sample(keys, 3)
        records.apply({key: dice.choice([None, Record(b"", revision)]) for key in chosen})
        prefixes = dice.choice([["a/"], ["a/b/"], ["a/b/", "c/"]])
        assert keys_under(records, *prefixes) == keys_under(dict(records), *prefixes)
