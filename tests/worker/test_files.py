import asyncio
from pathlib import Path

from foresum.tables import HashWhole, ListFiles
from foresum.worker.files import handlers


class Host:
    data = Path()

    def __init__(self):
        self.accounts = []

    async def background(self, function, *args, urgent_for):
        self.accounts.append(urgent_for)
        number = len(self.accounts)
        await asyncio.sleep(0)
        return [number]


async def test_those_who_ask_during_a_listing_share_the_next_one():
    ask = handlers(Host())[ListFiles]
    found = await asyncio.gather(*(ask(None, ListFiles("/logs")) for _ in range(50)))
    assert found == [[1]] + [[2]] * 49
    assert await ask(None, ListFiles("/logs")) == [3]


async def test_each_tables_work_is_ranked_apart():
    calls = handlers(host := Host())
    for order in ListFiles("/a"), ListFiles("/b"), HashWhole("/a/1.csv"), HashWhole("/b/1.csv"):
        await calls[type(order)](None, order)
    assert len(set(host.accounts)) == 4 and all(host.accounts)
