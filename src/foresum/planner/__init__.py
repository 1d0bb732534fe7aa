"""Jobs as state machines. Time is passed in and messages are passed out, so they run anywhere."""

from foresum.planner.dispatch import Outlet
from foresum.planner.inputs import Inputs
from foresum.planner.planner import Planner
from foresum.planner.warming import warm

__all__ = ["Inputs", "Outlet", "Planner", "warm"]
