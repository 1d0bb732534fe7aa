"""The manual's deployment, followed with the real commands: on loopback, with TLS and tokens."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from foresum.cluster import ports
from tests.waiting import await_health

FORESUM = [sys.executable, "-m", "foresum"]
EXAMPLE = Path(__file__).parents[2] / "examples" / "deploy" / "foresum.toml"
SQL = "SELECT region, count(*) AS n FROM events GROUP BY region ORDER BY region"


class Site:
    def __init__(self, folder, stack):
        self.folder, self.stack, self.nodes = folder, stack, {}
        self.ports = {
            name: stack.enter_context(ports.reserve_any()).getsockname()[1]
            for name in ("c1", "c2", "c3", "lone")
        }
        self.env = os.environ | {"FORESUM_CA": "secrets/ca.pem", "FORESUM_CONFIG": "foresum.toml"}

    def run(self, *arguments):
        command = [*FORESUM, *map(str, arguments)]
        return subprocess.check_output(command, cwd=self.folder, env=self.env, text=True).strip()

    def start(self, role, name):
        command = [*FORESUM, role, "--name", name, "--folder", name]
        self.nodes[name] = node = subprocess.Popen(command, cwd=self.folder, env=self.env)
        self.stack.callback(node.wait)
        self.stack.callback(node.kill)

    def await_health(self, name, workers):
        url, ca = f"https://localhost:{self.ports[name]}", self.folder / "secrets" / "ca.pem"
        await_health(url, ca, workers, [self.nodes[name]])

    def use(self, *names):
        hosts = ",".join(f"localhost:{self.ports[name]}" for name in names)
        self.env["FORESUM_URL"] = f"https://{hosts}"

    def rows(self, *arguments):
        return json.loads(self.run(*arguments, "--format=json"))


def test_a_cluster_is_deployed_changed_backed_up_and_restored(tmp_path, ad_log, true_answer):
    truth = true_answer(SQL).to_pylist()
    with ExitStack() as stack:
        site, config = Site(tmp_path, stack), EXAMPLE.read_text()
        for name, port in site.ports.items():
            config = config.replace(f'"{name}.example.com"', f'"127.0.0.1"\nport = {port}')
        assert "example.com" not in config
        (tmp_path / "foresum.toml").write_text(config.replace("planners = 2", "planners = 1"))
        site.run("certificates", "secrets", "127.0.0.1")
        shutil.copytree(tmp_path / "secrets" / "127.0.0.1", tmp_path / "tls")
        for name in ("w1", "c1", "c2", "c3"):
            site.start("worker" if name == "w1" else "coordinator", name)
        for name in ("c1", "c2", "c3"):
            site.await_health(name, workers=1)
        site.use("c1", "c2", "c3")
        site.env["FORESUM_TOKEN"] = site.run("token", "me", "--operator", "--certificates=secrets")
        site.run("tables", "add", "events", ad_log, "--wait")
        assert site.rows("query", SQL) == truth
        job = site.run("jobs", "list").splitlines()[1].split()[0]

        site.nodes["c2"].kill()
        site.nodes["c2"].wait()
        shutil.rmtree(tmp_path / "c2")
        site.start("coordinator", "c2")
        site.start("worker", "w2")
        site.await_health("c2", workers=2)
        site.use("c2")
        assert site.rows("jobs", "show", job) == truth
        site.run("cluster", "drain", "w1")
        assert site.nodes["w1"].wait() == 0
        assert site.rows("query", "--no-reuse", SQL) == truth

        site.run("backup", "saved.tar")
        lone = f'coordinators = [{{name = "lone", port = {site.ports["lone"]}}}]'
        (tmp_path / "foresum.toml").write_text(f'certificates = "tls"\nplanners = 1\n{lone}')
        site.start("coordinator", "lone")
        site.start("worker", "w3")
        site.await_health("lone", workers=1)
        site.use("lone")
        site.run("restore", "saved.tar")
        assert site.rows("jobs", "show", job) == site.rows("query", "--no-reuse", SQL) == truth
