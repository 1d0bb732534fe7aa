"""What a coordinator's main process asks a planner to have done in an executor."""

from msgspec import Struct


class RunErrand(Struct, frozen=True):
    """The reply is the result. It is encoded, as the arguments are, so a planner reads neither."""

    is_cancellable = True

    user: str
    module: str
    name: str
    args: memoryview
