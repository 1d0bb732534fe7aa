import asyncio

from foresum.tables import HashWhole, Inspect
from foresum.worker.sources.files import handlers


class Host:
    def __init__(self, folder):
        self.name, self.data, self.folder, self.accounts = "w", folder, folder, []

    async def background(self, function, *args, urgent_for, reads=0):
        self.accounts.append(urgent_for)
        number = len(self.accounts)
        await asyncio.sleep(0)
        return [number]


async def test_each_tables_work_is_ranked_apart(tmp_path):
    calls = handlers(host := Host(tmp_path))
    for order in Inspect(["/a/1.csv"]), Inspect(["/b/1.csv"]):
        await calls[Inspect](None, order)
    assert len(set(host.accounts)) == 2 and all(host.accounts)


async def test_a_file_is_hashed_once_until_it_changes(tmp_path):
    ask, path = handlers(host := Host(tmp_path))[HashWhole], tmp_path / "1.csv"
    for count in (1, 2):
        (tmp_path / "draft").write_text("x")
        (tmp_path / "draft").rename(path)
        await asyncio.gather(*(ask(None, HashWhole(str(path))) for _ in range(3)))
        assert len(host.accounts) == count
