"""Writes Parquet with any nesting, and says what the format's compatibility rules make of it.

No library writes the older forms of lists and maps. Every stored column is an INT64.
"""

import re
import struct
from itertools import count
from typing import NamedTuple

from tests.fuzz import thrift
from tests.fuzz.thrift import BINARY, I32, I64, LIST, STRUCT

REPETITIONS = {"!": 0, "?": 1, "*": 2}
ANNOTATIONS = {"MAP": 1, "KV": 2, "LIST": 3}


class Node(NamedTuple):
    repetition: str
    name: str
    annotation: str
    children: list["Node"]


def parse(schema: str) -> list[Node]:
    """As `?a:LIST(*array(!x))`, where `!` is required, `?` optional and `*` repeated."""
    levels: list[list[Node]] = [[]]
    for repetition, name, annotation, bracket in re.findall(r"([!?*])(\w+):?(\w*)|([()])", schema):
        if bracket == "(":
            levels.append(levels[-1][-1].children)
        elif bracket:
            levels.pop()
        else:
            levels[-1].append(Node(repetition, name, annotation, []))
    return levels[0]


def draw(nodes, random, numbers=None):
    """A record: for each node, the list of its occurrences."""
    numbers = numbers or count(random.randrange(10**6))
    times = {"!": [1], "?": [0, 1, 1], "*": [0, 1, 2, 3]}
    return [
        [
            draw(node.children, random, numbers) if node.children else next(numbers)
            for _ in range(random.choice(times[node.repetition]))
        ]
        for node in nodes
    ]


def meaning(nodes, record):
    """The record as a dict of its values."""
    return {node.name: _field(node, own) for node, own in zip(nodes, record, strict=True)}


def _field(node, occurrences):
    values = [_value(node, each) for each in occurrences]
    return values if node.repetition == "*" else next(iter(values), None)


def _value(node, record):
    if not node.children:
        return record
    if not node.annotation:
        return meaning(node.children, record)
    (inner,), (items,) = node.children, record
    if node.annotation != "LIST":
        entries = [tuple(meaning(inner.children, item).values()) for item in items]
        return entries if inner.children[1:] else [key for (key,) in entries]
    is_item = len(inner.children) != 1 or inner.children[0].repetition == "*"
    if is_item or inner.name in ("array", f"{node.name}_tuple"):
        return [_value(inner, item) for item in items]
    return [_field(inner.children[0], own) for (own,) in items]


def write_nested(path, nodes, *groups):
    """Each row group is a list of records."""
    data, row_groups = bytearray(b"PAR1"), []
    for records in groups:
        parts = [_column(data, route, records) for route in _routes(nodes)]
        row_groups.append({1: [LIST, [STRUCT, parts]], 2: [I64, 0], 3: [I64, len(records)]})
    schema = [{4: [BINARY, b"schema"], 5: [I32, len(nodes)]}, *_elements(nodes)]
    footer = {1: [I32, 1], 2: [LIST, [STRUCT, schema]], 3: [I64, sum(map(len, groups))]}
    tail = thrift.write(footer | {4: [LIST, [STRUCT, row_groups]]})
    path.write_bytes(data + tail + struct.pack("<I", len(tail)) + b"PAR1")
    return path


def _elements(nodes):
    for node in nodes:
        element = {} if node.children else {1: [I32, 2]}
        element |= {3: [I32, REPETITIONS[node.repetition]], 4: [BINARY, node.name.encode()]}
        element |= {5: [I32, len(node.children)]} if node.children else {}
        yield element | ({6: [I32, ANNOTATIONS[node.annotation]]} if node.annotation else {})
        yield from _elements(node.children)


def _routes(nodes):
    """To each stored column: the nodes on the way, each with its place among its siblings."""
    for step in enumerate(nodes):
        yield from ([step, *rest] for rest in list(_routes(step[1].children)) or [[]])


def _shredded(route, record, repeated=0, defined=0, depth=0):
    """Each value of one stored column, after its repetition and definition levels."""
    if not route:
        yield repeated, defined, record
        return
    (place, node), *rest = route
    depth += node.repetition == "*"
    if not record[place]:
        yield repeated, defined, None
    for n, each in enumerate(record[place]):
        levels = depth if n else repeated, defined + (node.repetition != "!")
        yield from _shredded(rest, each, *levels, depth)


def _column(data, route, records):
    """Adds its one page to `data`, and gives its part of the footer."""
    *levels, values = zip(*(x for record in records for x in _shredded(route, record)), strict=True)
    page = b""
    for own, marks in zip(levels, ("*", "*?"), strict=True):
        if any(node.repetition in marks for _, node in route):
            page += struct.pack("<I", 2 * len(own)) + b"".join(bytes([2, n]) for n in own)
    page += b"".join(struct.pack("<q", value) for value in values if value is not None)
    about = {1: [I32, len(values)], 2: [I32, 0], 3: [I32, 3], 4: [I32, 3]}
    sizes = {2: [I32, len(page)], 3: [I32, len(page)]}
    start, page = len(data), thrift.write({1: [I32, 0], **sizes, 5: [STRUCT, about]}) + page
    data += page
    names = [BINARY, [node.name.encode() for _, node in route]]
    meta = {1: [I32, 2], 2: [LIST, [I32, [0, 3]]], 3: [LIST, names], 4: [I32, 0]}
    meta |= {5: [I64, len(values)], 6: [I64, len(page)], 7: [I64, len(page)], 9: [I64, start]}
    return {2: [I64, start], 3: [STRUCT, meta]}
