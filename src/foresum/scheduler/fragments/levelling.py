"""Evening out a burst of long splits, each of which only a few workers can take.

If 32 shards are each given in turn to the freer of their two holders, one of 16 workers often gets
three, and the stage takes half as long again.
"""

from collections.abc import Callable, Mapping

from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import Placement

PASSES, TOLERANCE = 12, 0.05


def level(
    placement: Placement[int],
    takers: Callable[[int], list[str]],
    cost: Callable[[int], float],
    machines: Mapping[str, Machine],
    wait: Callable[[Machine], float],
) -> None:
    """A split also moves where it would end no sooner, as that may make room for a useful move."""
    finish, shares = placement.finish, placement.assignments
    homes = {split: name for name, own in shares.items() for split in own}
    choices = {split: takers(split) for split in homes}
    for _ in range(PASSES):
        for split, home in list(homes.items()):
            for name in choices[split]:
                seconds = cost(split) / machines[name].speed
                end = (finish[name] if name in finish else wait(machines[name])) + seconds
                if end <= finish[home] + TOLERANCE * seconds:
                    finish[home] -= cost(split) / machines[home].speed
                    del homes[split]  # It goes last, so that it is not the next to move.
                    homes[split], finish[name] = name, end
                    break
    shares.clear()
    for split in sorted(homes):
        shares[homes[split]].append(split)
    placement.finish = {name: finish[name] for name in shares}
