"""Which tables planners are told to load before their first job."""

from foresum.coordinator.planners.supervisor import PRELOADED
from foresum.model.messages.control import Preload
from tests.durability.rig import PlannerLink


async def test_a_planner_is_told_of_each_new_version_once_and_of_the_latest_on_restart(node):
    orders = [Preload(f"table {n}", None) for n in range(PRELOADED + 2)]
    for count in range(len(orders)):
        node.planners.preload(orders[: count + 1])
    assert node.planner.stops == orders
    node.planners.attach(restarted := PlannerLink(), 0)
    assert restarted.stops == orders[2:]
