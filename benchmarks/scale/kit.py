"""Make the folder that every machine of a large run needs.

    kit.py KIT PLANNERS CHUNKS GENERATE STAGES HOST...

The first three hosts are coordinators, the fourth is the client, and the rest are workers. GENERATE
is the command that writes chunks, and STAGES are drive.py's, each as one argument. Put the traffic
in KIT first. The answers to any `checked.jsonl` there are checked.
"""

import json
import shlex
import subprocess
import sys
from pathlib import Path


def main(kit, planners, chunks, generate, stages, *hosts):
    kit, (client, *workers) = Path(kit), hosts[3:]
    subprocess.run(
        [sys.executable, "-m", "foresum", "certificates", kit / "secrets", *hosts], check=True
    )
    members = (f'[[coordinators]]\nname = "{host}"\nhost = "{host}"\n' for host in hosts[:3])
    head = f'certificates = "tls"\nplanners = {int(planners)}\n'
    (kit / "foresum.toml").write_text("\n".join([head, *members]))
    run = {"coordinators": hosts[:3], "client": client, "workers": workers, "chunks": int(chunks)}
    run |= {"generate": shlex.split(generate), "stages": stages.split()}
    if (kit / "checked.jsonl").exists():
        run["checked"] = "checked.jsonl"
    (kit / "run.json").write_text(json.dumps(run))


if __name__ == "__main__":
    main(*sys.argv[1:])
