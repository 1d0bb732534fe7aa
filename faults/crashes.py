"""Finds in a node's log what a retry or a restart would hide from its clients."""

import re

SIGNS = re.compile(
    r"Fatal Python error: .*"
    r"|(planner|gateway) \d+ ended with code -(4|6|7|8|11)\b"
    r"|Segmentation fault|died \((Aborted|Bus error|Floating point exception|Illegal instruction)"
    # The last line of a traceback, as it is or in JSON, with an error that no fault explains.
    r"|(^|(?<=\\n))(Assertion|Attribute|Import|Index|Key|Name|Type|UnboundLocal|ZeroDivision)"
    r"Error\b.{0,200}",
    re.MULTILINE,
)


def crashes(log: str) -> list[str]:
    return list(dict.fromkeys(sign[0] for sign in SIGNS.finditer(log)))
