import asyncio

from foresum.pieces.semaphore import RankedSemaphore


def test_the_least_rank_goes_first_and_a_cancelled_waiter_keeps_no_room():
    async def play():
        semaphore, order = RankedSemaphore(1), []

        async def enter(rank):
            async with semaphore.held((rank,)):
                order.append(rank)

        await semaphore.acquire((9,))
        tasks = {rank: asyncio.create_task(enter(rank)) for rank in (4, 2, 0, 3, 1)}
        await asyncio.sleep(0)
        tasks[0].cancel()
        semaphore.release()
        tasks[1].cancel()  # after it has been let in
        await asyncio.wait_for(asyncio.gather(*tasks.values(), return_exceptions=True), 10)
        return order

    assert asyncio.run(play()) == [2, 3, 4]


async def test_many_small_ones_fit_where_one_large_one_would():
    semaphore = RankedSemaphore(10)
    for _ in range(4):
        await semaphore.acquire((0,), 2)
    large, behind = (asyncio.create_task(semaphore.acquire((n,), 5 - 2 * n)) for n in (1, 2))
    await asyncio.sleep(0.01)
    assert not (large.done() or behind.done())
    large.cancel()
    await behind
