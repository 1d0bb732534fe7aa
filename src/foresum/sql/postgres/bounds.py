"""`lower_bound(x)` and `upper_bound(x)`, by which a chart can draw an estimate's bounds.

The job computes `x`, and the gateway sends that column's bound in its place. An exact answer is its
own bound. A sort goes by `x`.
"""

from foresum.sql.postgres.reading import Reading, form_of, operands
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, walk

SIDES = {"lower_bound": "lo", "upper_bound": "hi"}


def take_out(reading: Reading, is_shown: bool) -> dict[int, str]:
    """Gives the side of each such item, by its place. Unless the answer `is_shown`, none may be."""
    query, sides = reading.query, dict[int, str]()
    if not any(form_of(node) in SIDES for node in walk(query)):
        return sides
    items = query.get("select_list", []) * is_shown
    if not any(form_of(x) == "STAR" for item in items for x in walk(item) if "columns" in x):
        sides = {at: SIDES[form_of(item)] for at, item in enumerate(items) if _is_bound(item)}
    for item in map(items.__getitem__, sides):
        become(item, operands(item)[0] | {"alias": item["alias"] or form_of(item)})
    orders = (order for each in query["modifiers"] for order in each.get("orders", ()))
    for key in filter(_is_bound, (order["expression"] for order in orders) if sides else ()):
        become(key, dict(operands(key)[0]))
    for node in (node for node in walk(query) if form_of(node) in SIDES):
        hint = "Write it around one whole item of a plain SELECT that has no *."
        raise unsupported(f"Over Postgres, this use of {form_of(node)}", place(node), hint)
    reading.note_new_items()
    return sides


def _is_bound(node: Node) -> bool:
    is_plain = node["class"] == "FUNCTION" and not (node["filter"] or node["distinct"])
    return form_of(node) in SIDES and is_plain and len(operands(node)) == 1
