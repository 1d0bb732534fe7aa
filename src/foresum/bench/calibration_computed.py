"""A table and queries built to fool the bounds of JSON fields, lengths and unnested lists."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.bench.calibration_suite import Case, Suite
from foresum.synopses.samples import Sizes

CHUNKS, ROWS = 24, 20_000


def _chunk(number: int) -> pa.Table:
    """A few chunks each have one row that no sample should see, and that holds much of a total.

    That is a vast number, one with an exponent, one in quotes under a key with an escape, a very
    long text or a very long list. A list's tags are all alike, so they vary together.
    """
    chance = np.random.default_rng([17, number])
    slots = np.array(["top", "side", "feed"])[chance.choice(3, ROWS, p=[0.5, 0.3, 0.2])]
    views, nets = chance.lognormal(5, 0.7, ROWS).astype(int), chance.normal(3, 5, ROWS).round(2)
    odd = {3: '"rare":3000000', 9: '"rare":2.5e6', 15: '"sl\\u0079":"2000000"', 20: '"rare":null'}
    rests = [odd.get(number, '"rare":1')] + ['"rare":10,"sly":10'] * (ROWS - 1)
    payloads = [
        f'{{"slot":"{slot}","view":{view},"in":{{"net":"{net}"}},{rest}}}'
        for slot, view, net, rest in zip(slots, views, nets, rests, strict=True)
    ]
    widths, counts = chance.integers(5, 30, ROWS), chance.integers(0, 4, ROWS)
    widths[0], counts[0] = (2_000_000, 100_000) if number == 6 else (5, 0)
    tags = np.repeat(chance.choice(4, ROWS, p=[0.4, 0.3, 0.2, 0.1]), counts)
    return pa.table(
        {
            "payload": payloads,
            "url": ["x" * width for width in widths],
            "tags": pa.ListArray.from_arrays(np.append(0, counts.cumsum()).astype("i4"), tags),
            "alike": [[tag] * 8 for tag in chance.integers(0, 3, ROWS).tolist()],
            "price": chance.lognormal(0, 1, ROWS),
        }
    )


def _write(folder: Path) -> None:
    for number in range(CHUNKS):
        pq.write_table(_chunk(number), folder / f"{number:03}.parquet", row_group_size=2500)


def _case(name: str, select: str, rest: str = "") -> Case:
    return Case(name, f"SELECT {select} FROM events{rest}", modes=("warm", "half warm"))


_CASES = [
    _case("a field's mean", "payload->>'slot', avg((payload->>'view')::INT)", " GROUP BY 1"),
    _case("a signed inner field in quotes", "sum(try_cast(payload->>'$.in.net' AS DOUBLE))"),
    _case("a field with vast rare numbers", "sum((payload->>'rare')::DOUBLE)"),
    _case("a field under an escaped key", "sum((payload->>'sly')::BIGINT)"),
    _case("a field's greatest", "max((payload->>'rare')::DOUBLE), avg(price)"),
    _case("one long text", "avg(length(url)), sum(strlen(substr(url, 2)))"),
    _case("one long list", "avg(len(tags))"),
    _case("the tags of one long list", "tag, count(*)", ", unnest(tags) u(tag) GROUP BY 1"),
    _case("tags that go together", "tag, sum(price)", ", unnest(alike) u(tag) GROUP BY 1"),
]

COMPUTED = Suite(_write, Sizes(budget=0.1, shallowest_rows=2000), {}, _CASES)
