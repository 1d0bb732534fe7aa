"""What a node's log may say of an error. No purge cleans a log, so it must hold no user's value.

An error in reading or computing may quote one. It is logged by its class and stack alone.
"""

import re
import traceback
from os import PathLike

from foresum.model.errors import Denied, Fenced, NotFound, Refused, Unavailable

OF_THE_CLUSTER = Denied, Fenced, NotFound, Refused, Unavailable, ConnectionError, TimeoutError
PARTITION = re.compile(r"((?<=/)[^/=\s]+|(?<![^\s'])[^/=\s]+(?==[^/\s]*/))=[^/\n]*")
"""After a slash, or at the start of a relative path. A value may have spaces."""


def unquoted(argument: object) -> object:
    """Of a line of the log. A `key=value` folder loses its value."""
    if isinstance(argument, BaseException):
        is_the_systems = isinstance(argument, OSError) and argument.errno
        is_safe = is_the_systems or isinstance(argument, OF_THE_CLUSTER)
        text = str(argument) if is_safe else ""
        if (
            (cause := argument.__cause__ or argument.__context__)
            and str(cause)
            and str(cause) in text
        ):
            text = text.replace(str(cause), str(unquoted(cause)))
        argument = text or type(argument).__name__
    elif isinstance(argument, PathLike | list | set | frozenset):
        argument = str(argument)
    return PARTITION.sub(r"\1=?", argument) if isinstance(argument, str) else argument


def stack_of(error: BaseException | None, most: int = 8) -> str:
    """With those of its causes."""
    if error is None or not most:
        return ""
    causes = error.__cause__ or error.__context__, *getattr(error, "exceptions", ())
    last = ": ".join(dict.fromkeys([type(error).__name__, str(unquoted(error))]))
    lines = "Traceback (most recent call last):\n", *traceback.format_tb(error.__traceback__)
    return "".join([*(stack_of(cause, most - 1) for cause in causes), *lines, last, "\n"])
