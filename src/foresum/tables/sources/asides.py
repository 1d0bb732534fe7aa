"""Which folders such as `_day=1` are partitions, and which are copies of one.

Keys may begin with `_`, but so do writers' work in progress and people's spare copies. A name alone
seldom tells which, so it is compared with the others at its depth.
"""

import re
from collections.abc import Collection, Mapping

from foresum.model.errors import TableError

Names = tuple[str, ...]
SCRATCH = re.compile(r"(?i)_+(tmp|temporary|bak|trash)[-_.]")
MAYBE_SCRATCH = re.compile(r"(?i)_+(temp|old|new|prev|backup|copy|stag(e|ing))[-_.]")
"""True keys begin so too, as `_new_user` does."""


class Aside(str):
    """The name of a folder that counts only if the source spells it out."""


class Doubtful(Aside):
    """One that may as well be a partition."""


def is_odd(name: str) -> bool:
    return name.startswith("_") and "=" in name


def is_copy(key: str, keys: Collection[str]) -> bool:
    """Whether it is named as a spare copy of one of these."""
    mark = SCRATCH.match(key) or MAYBE_SCRATCH.match(key)
    return mark is not None and any(k.lstrip("_") == key[mark.end() :].lstrip("_") for k in keys)


def may_be_copy(key: str, keys: Collection[str]) -> bool:
    """Whether it has one of these in its name, and more than underscores besides."""
    others = {other.lstrip("_") for other in keys} - {key.lstrip("_")}
    return key.startswith("_") and any(_holds(key, other) for other in others)


def mark(level: Mapping[Names, Collection[str]], has_others: bool) -> dict[Names, Aside]:
    """`level` has the `key=value` folders at one depth, by the folder that they are in.

    It `has_others` if data files or other folders lie at that depth.
    """
    keys = {above: {name.partition("=")[0] for name in names} for above, names in level.items()}
    every = set[str]().union(*keys.values())
    copied = every | {key[found.end() :] for key in every if (found := SCRATCH.match(key))}
    copies = {key for key in every if SCRATCH.match(key) or is_copy(key, copied)}
    marks: dict[Names, Aside] = {}
    for above, names in level.items():
        for name in filter(is_odd, names):
            key = name.partition("=")[0]
            beside = keys[above] - copies - {key}
            is_crowded = has_others or len(every - copies) > 1
            if key in copies or any(_holds(key, other) for other in beside):
                marks[*above, name] = Aside(name)
            elif (
                any(k[:1] != "_" for k in beside)
                or (is_crowded and MAYBE_SCRATCH.match(key))
                or may_be_copy(key, every - copies)
            ):
                marks[*above, name] = Doubtful(name)
    return marks


def refusal(path: str) -> TableError:
    return TableError(
        f"{path} may be a partition or a spare copy, as the folder that begins with _ is not named "
        "as the others at its depth are. Rename it, with a . in front to leave it out, or use a "
        "glob that spells out the key that you want"
    )


def _holds(key: str, other: str) -> bool:
    return re.search(rf"[-_.]{re.escape(other)}($|[-_.])", key) is not None
