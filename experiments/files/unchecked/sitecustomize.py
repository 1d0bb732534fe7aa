"""On a coordinator's PYTHONPATH, this has jobs check no file: see the freshness benchmark."""

from foresum.coordinator.files.freshness import Following


async def as_it_is(self, entry, is_joined=False):
    return entry


Following.for_job = Following.may_reuse = as_it_is
