"""One life cycle for all that is derived from a table: build, repair, refresh and drop.

Summaries and row samples come from `samples`. Everything else is a *view*: rows that are derived
from each chunk alone, and kept in packs like those of the samples. `kinds` lists the kinds of view,
and `lifecycle` treats them all alike.
"""

from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here

__all__ = ["Wanted", "build_here"]
