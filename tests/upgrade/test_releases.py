"""Cluster folders that earlier releases wrote open whole. `make.py` has the fixtures.

Two releases call themselves 0.1.0, so each fixture is named for the format that it stored.
"""

import asyncio
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import foresum
from foresum.cluster import certificates, operate, ports, settings
from tests.durability.rig import until
from tests.ledger.rig import Replica, insist, kill, recovered, revive
from tests.upgrade.checking import check_whole, fresh
from tests.upgrade.make import PORT, TOTALS
from tests.waiting import eventually


def are_ports_free():
    if hold := ports.reserve(PORT):
        hold.close()
    return hold is not None


@pytest.fixture
def old_ports():
    """Tests that need the fixture's own ports take turns, by holding the block below them."""
    turns = []
    eventually(lambda: turns.append(ports.reserve(PORT - ports.BLOCK)) or turns[-1])
    with turns[-1]:
        eventually(are_ports_free)
        yield


def test_the_folder_of_one_coordinator_keeps_its_samples_too():
    packs = [path for path in Path("one").glob("*/packs/*") if b"_weight" in path.read_bytes()]
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        check_whole(db := foresum.connect(cluster.url), "one")
        assert not any(job.verify() for job in db.jobs())  # which reads the old samples
        kept = {path.name for path in packs if path.exists()}  # a spare copy may go
        assert packs and kept == {path.name for path in packs}


@pytest.mark.usefixtures("old_ports")
def test_the_folder_of_three_whose_etcd_leaves_its_open_ports():
    with foresum.LocalCluster("three", workers=2, planners=1) as cluster:
        check_whole(db := foresum.connect(cluster.url), "three")
        tables = len(db.tables())
        processes = [psutil.Process(pid) for node in cluster.nodes for pid in node.pids]
        members = [process for process in processes if process.name() == "etcd"]
        assert [member.net_connections("tcp") for member in members] == [[], [], []]
    with foresum.LocalCluster("three", workers=0, planners=1) as cluster:
        assert len(foresum.connect(cluster.url).tables()) == tables >= 4


@pytest.mark.parametrize("release", ["format-1"], indirect=True)
@pytest.mark.usefixtures("old_ports")
async def test_one_write_off_is_enough_though_each_member_then_moves_to_a_socket():
    config = settings.load(Path("three/foresum.toml"))
    *left, gone = config.coordinators
    two = [Replica(config, member, Path("three", member.name)) for member in left]
    with ports.reserve(PORT):
        try:
            for replica in two:
                replica.start()
            await until(lambda: all(gone.name in replica.etcd.complaint for replica in two))
            await asyncio.to_thread(operate.write_off, config, gone.name)
            await recovered(*two)
            assert len(await insist(lambda: two[0].ledger.list("catalog/tables/"))) == 4
        finally:
            await kill(*two)


@pytest.mark.parametrize("release", ["format-1"], indirect=True)
@pytest.mark.usefixtures("old_ports")
async def test_three_may_be_given_certificates_in_the_same_stop():
    certificates.make(secrets := Path("secrets").absolute(), ["127.0.0.1"], days=1)
    config = settings.load(Path("three/foresum.toml"))
    config = replace(config, certificates=f"{secrets}/127.0.0.1")
    three = [Replica(config, member, Path("three", member.name)) for member in config.coordinators]
    with ports.reserve(PORT):
        try:
            await revive(*three)
            assert len(await insist(lambda: three[0].ledger.list("catalog/tables/"))) == 4
            listed = await insist(lambda: three[0].ledger.request("cluster/member/list", {}))
            assert all(each["peerURLs"][0].startswith("https:") for each in listed["members"])
        finally:
            await kill(*three)


def test_tables_that_it_misread_are_read_rightly_or_refused_with_no_step_by_the_user(release):
    with foresum.LocalCluster("misread", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        assert fresh(db, "SELECT count(*) FROM hidden WHERE x < 2000")[0].to_pylist() == [1]
        assert fresh(db, TOTALS.format("shadowed"))["k"].to_pylist() == ["a", "b", "c"]
        if release == "format-1":
            with pytest.raises(foresum.TableError, match=r"older release.*header"):
                db.submit("SELECT count(*) FROM headless").result()
            db.add_table("headless", "shared/headless.csv", replace=True, header=False)
            assert fresh(db, "SELECT count(*) FROM headless")[0].to_pylist() == [3]


@pytest.mark.parametrize("release", ["format-1", "format-2"], indirect=True)
def test_its_views_are_built_again(release):
    packs = [path for path in Path("one").glob("*/packs/*") if b"_weight" not in path.read_bytes()]
    assert bool(packs) == (release == "format-2")
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        foresum.connect(cluster.url).table("events").wait()
        eventually(lambda: not any(path.exists() for path in packs))
