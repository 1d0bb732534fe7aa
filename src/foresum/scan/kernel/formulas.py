"""The kernel's nodes as plain values, which one process translates and sends to many others.

To translate a plan takes DuckDB a few milliseconds. To read its formulas takes microseconds.
"""

from dataclasses import fields
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum.engine import Engine
from foresum.scan.decode import Texts, Unsupported, from_arrow
from foresum.scan.kernel import nodes
from foresum.scan.kernel.lookup import Lookup, Memo, Recipe
from foresum.scan.kernel.rows import Node
from foresum.scan.kernel.translate import Memos

MOST_PARTS = 1000
"""Nodes share their operands, so a formula could be exponentially larger than its SQL."""


class Formula(Struct, frozen=True, array_like=True, cache_hash=True):
    kind: str
    """This is the name of the node's class."""
    args: tuple["Formula", ...] = ()
    details: tuple[Any, ...] = ()
    """These are the node's other fields. A constant has its value, with a float as its bits, and
    whether it is a float. `Among` has its members, and `Lookup` its recipe."""
    columns: tuple[str, ...] = ()
    parts: int = 1


def formula_of(node: Node, texts: Texts) -> Formula:
    """Raises `Unsupported` if the formula is very large."""
    args = tuple(formula_of(each, texts) for each in _operands(node))
    if (parts := 1 + sum(arg.parts for arg in args)) > MOST_PARTS:
        raise Unsupported("a very large expression")
    own = [node.name] if isinstance(node, nodes.Column) else []
    columns = tuple(sorted({*own, *(name for arg in args for name in arg.columns)}))
    return Formula(type(node).__name__, args, _details(node, texts), columns, parts)


def node_of(engine: Engine, formula: Formula, texts: Texts, memos: Memos) -> Node:
    args = tuple(node_of(engine, arg, texts, memos) for arg in formula.args)
    details = formula.details
    match formula.kind:
        case "Column":
            return nodes.Column(*details)
        case "Filtered":
            return nodes.Filtered(*args)
        case "Constant":
            value, dtype = details[0], np.float64 if details[1] else np.int64
            held = None if value is None else numbers_of((value,), texts).view(dtype).item()
            return nodes.Constant(held, dtype, isinstance(value, str))
        case "Among":
            return nodes.Among(args, numbers_of(details, texts), isinstance(details[0], str))
        case "Unary":
            return nodes.Unary(args, getattr(np, details[0]))
        case "Lookup":
            if (recipe := Recipe(*details)) not in memos:
                memos[recipe] = Memo(engine, recipe, texts)
            return Lookup(args[0], memos[recipe])
    node: Node = getattr(nodes, formula.kind)(args, *details)
    return node


def numbers_of(values: tuple[Any, ...], texts: Texts) -> np.ndarray:
    """Gives a formula's texts or integers as a vector would hold them."""
    if isinstance(values[0], str):
        return from_arrow(pa.array(values, pa.string()), texts).values[1:]
    return np.array(values, np.int64)


def _operands(node: Node) -> tuple[Node, ...]:
    if isinstance(node, nodes.Filtered):
        return node.argument, node.condition
    if isinstance(node, Lookup):
        return (node.operand,)
    return node.args if isinstance(node, nodes.Operation) else ()


def _details(node: Any, texts: Texts) -> tuple[Any, ...]:
    match node:
        case nodes.Constant(value=None):
            return None, node.dtype is np.float64
        case nodes.Constant(is_text=True):
            return texts.array()[node.value].as_py(), False
        case nodes.Constant():
            return np.array(node.value, node.dtype).view(np.int64).item(), node.dtype is np.float64
        case nodes.Among():
            return tuple(
                (texts.array().take(node.members) if node.is_text else node.members).tolist()
            )
        case nodes.Unary():
            return (node.function.__name__,)
        case nodes.Filtered():
            return ()
        case Lookup():
            return tuple(node.memo.recipe)
    return tuple(getattr(node, field.name) for field in fields(node) if field.name != "args")
