"""What the labels of pieces say."""

from msgspec import Struct

from foresum.model.messages.tasks import Held


class RunLabel(Struct, frozen=True, array_like=True):
    """The label of a held run, by which a job's next owner can count the run."""

    held: Held
    lineage: str
    """The planner's name for all that the run's state depends on, besides its chunks."""
