"""The Helm chart: linted, and its pods' commands run here, on the files that they would mount.

No Kubernetes and no container engine takes part.
"""

import shutil
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
import yaml

import foresum
from foresum.cluster import certificates, ports
from foresum.gateway import tokens
from tests.waiting import await_health

ROOT = Path(__file__).parents[2]
CHART = ROOT / "examples/deploy/helm/foresum"
pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="helm is missing")


def helm(*arguments):
    return subprocess.run(["helm", *arguments], capture_output=True, text=True)


def rendered(*options):
    done = helm("template", "fs", CHART, *options)
    assert done.returncode == 0, done.stderr
    return {(d["kind"], d["metadata"]["name"]): d for d in yaml.safe_load_all(done.stdout)}


def test_it_passes_helm_lint_and_refuses_two_coordinators():
    done = helm("lint", "--strict", CHART)
    assert done.returncode == 0, done.stdout
    assert helm("lint", CHART, "--set=coordinators.count=2").returncode
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == version


def test_workers_mount_what_they_are_given():
    pod = rendered(
        '--set-json=workers.volumes=[{"name": "logs", "nfs": {"server": "s", "path": "/"}}]',
        '--set-json=workers.volumeMounts=[{"name": "logs", "mountPath": "/mnt/logs"}]',
    )["StatefulSet", "fs-worker"]["spec"]["template"]["spec"]
    mounts = {mount["name"] for mount in pod["containers"][0]["volumeMounts"]}
    assert "logs" in mounts
    assert mounts == {"state", *(volume["name"] for volume in pod["volumes"])}


def test_workers_are_spread_over_machines_and_know_their_own():
    pod = rendered()["StatefulSet", "fs-worker"]["spec"]["template"]["spec"]
    [rule] = pod["affinity"]["podAntiAffinity"]["preferredDuringSchedulingIgnoredDuringExecution"]
    assert "worker" in rule["podAffinityTerm"]["labelSelector"]["matchLabels"].values()
    [container] = pod["containers"]
    fields = {each["name"]: each["valueFrom"]["fieldRef"]["fieldPath"] for each in container["env"]}
    assert "--host=$(NODE_NAME)" in container["args"] and fields["NODE_NAME"] == "spec.nodeName"


def command_of(pod, name, root, toml, secrets):
    """It lays the pod's volumes out under `root`."""
    (container,) = pod["containers"]
    at = {m["name"]: root / m["mountPath"][1:] for m in container["volumeMounts"]}
    for volume in pod["volumes"]:
        at[volume["name"]].mkdir(parents=True)
        if "configMap" in volume:
            (at[volume["name"]] / "foresum.toml").write_text(toml)
        for source in volume.get("projected", {}).get("sources", [volume]):
            for item in source.get("secret", {}).get("items", ()):
                (path := at[volume["name"]] / item["path"]).parent.mkdir(exist_ok=True)
                shutil.copy(secrets / item["key"], path)
    changes = {"=/": f"={root}/", "$(POD_NAME)": name, "$(POD_IP):7500": "127.0.0.1:0"}
    arguments = container["args"]
    for old, new in changes.items():
        arguments = [argument.replace(old, new) for argument in arguments]
    return [sys.executable, "-m", "foresum", *arguments]


def test_its_pods_make_a_cluster(tmp_path, ad_log):
    made = rendered("--set=coordinators.count=1", "--set=settings=[limits]\nquery_bytes = 999")
    certificates.make(secrets := tmp_path / "secrets", ["any"], 1)
    with ExitStack() as stack:
        port = stack.enter_context(ports.reserve_any()).getsockname()[1]
        toml = made["ConfigMap", "fs-config"]["data"]["foresum.toml"]
        host = '"fs-coordinator-0.fs-coordinator.default.svc"'
        assert host in toml
        toml = toml.replace(host, f'"127.0.0.1"\nport = {port}')
        pods = []
        for role in "fs-coordinator", "fs-worker":
            pod = made["StatefulSet", role]["spec"]["template"]["spec"]
            command = command_of(pod, f"{role}-0", tmp_path / role, toml, secrets / "any")
            pods.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(pods[-1].terminate)
        token = tokens.issue(tokens.read_key(secrets), "root", True, 1)
        url, ca = f"https://127.0.0.1:{port}", secrets / "ca.pem"
        await_health(url, ca, 1, pods)
        db = stack.enter_context(foresum.connect(url, token=token, ca=ca))
        rows = db.add_table("events", ad_log / "chunk-00000.parquet", samples=False).info.rows
        assert db.submit("SELECT count(*) AS n FROM events").result()["n"][0].as_py() == rows > 0
        assert [worker.name for worker in db.pool().workers] == ["fs-worker-0"]
        with pytest.raises(foresum.Refused, match="999 bytes"):
            db.submit("SELECT 1" + " " * 999)
