"""Moving rows between fragments: the work of an exchange that is done inside an executor.

    encoding   how rows become the bytes of a part
    routing    which partition a row belongs to, and which keys are hot
    bloom      the filter by which a rare side of a join thins the large one
    writer     a stream of rows into a piece, with a part for each partition
    reader     parts of many pieces as one relation
    running    one task: its relations, its SQL, and its output

None of it holds more than a fixed number of bytes. `scheduler.fragments` decides what runs where.
"""

from foresum.exchange.running import Workspace, find_outputs, run_fragment

__all__ = ["Workspace", "find_outputs", "run_fragment"]
