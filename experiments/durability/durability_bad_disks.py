"""Acknowledged writes under crashes, with a minority of disks rolled back or emptied.

    python -m experiments.durability.durability_bad_disks MEMBERS ROUNDS SEED [plain]

Each round kills some members or all, spoils the disks of a minority, and may kill supervisors
again in the middle of their recovery. `plain` starts every member that has a log at once, with
no barrier and no comparing of logs, as etcd by itself would.
"""

import asyncio
import random
import shutil
import sys
import tempfile
from itertools import count
from pathlib import Path

from foresum.ledger import EtcdMember
from tests.ledger.rig import insist, kill, recovered, replicas, revive


async def start_at_once(member):
    await member._run_etcd(None, member._resume)


async def write(everyone, acknowledged, chance):
    async def publish(replica, number):
        blob = await replica.blobs.put(b"%d" % number, "job")
        await replica.ledger.commit({}, {f"ack/{number}": blob.encode()})
        acknowledged[f"ack/{number}"] = blob

    for number in count():
        if (replica := chance.choice(everyone)).is_serving:
            attempt = asyncio.wait_for(publish(replica, number), 0.3)
            await asyncio.gather(attempt, return_exceptions=True)
        await asyncio.sleep(0.005)


async def one_round(everyone, chance, is_plain):
    minority = len(everyone) // 2
    spoilt = chance.sample(everyone, minority)
    olds = []
    for replica in spoilt:
        await kill(replica)
        olds.append(replica.copy_disk())
        await revive(replica)
    lagging = chance.sample([replica for replica in everyone if replica not in spoilt], minority)
    await kill(*lagging)
    await asyncio.sleep(2.5)
    if not is_plain and chance.random() < 0.3:
        await revive(*lagging)
        victims = spoilt
    else:
        victims = everyone
    await kill(*victims)
    for replica, old in zip(spoilt, olds, strict=True):
        replica.swap_disk(old if is_plain or chance.random() < 0.6 else None)
        shutil.rmtree(old, ignore_errors=True)
    for replica in chance.sample(victims, len(victims)):
        replica.start()
        await asyncio.sleep(chance.random())
    if not is_plain and chance.random() < 0.5:
        await asyncio.sleep(chance.random() * 7)
        again = chance.sample(everyone, chance.randint(1, len(everyone)))
        await kill(*again)
        for replica in again:
            replica.start()
    await recovered(*(lagging if is_plain else everyone))
    return lagging[0]


async def main(members, rounds, seed, is_plain):
    chance, acknowledged = random.Random(seed), {}
    with tempfile.TemporaryDirectory() as folder:
        async with replicas(Path(folder), members) as everyone:
            if is_plain:
                EtcdMember._live_once = start_at_once
            writer = asyncio.create_task(write(everyone, acknowledged, random.Random(seed)))
            for number in range(1, rounds + 1):
                reader = await one_round(everyone, chance, is_plain)
                expected = dict(acknowledged)
                records = await insist(lambda: reader.ledger.list("ack/"))  # noqa: B023
                copies = [replica.blobs.local.ids() for replica in everyone]
                for replica, held in zip(everyone, copies, strict=True):
                    await replica.blobs.restore(set(expected.values()) - held)  # as repair does
                blobs = set(expected.values()).difference(*copies)
                lost = len(expected.keys() - records.keys())
                print(
                    f"round {number}: {len(expected)} writes, {lost} lost, {len(blobs)} blobs lost"
                )
            writer.cancel()


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:4]), sys.argv[4:] == ["plain"]))
