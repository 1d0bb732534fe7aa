# Two pods on one machine passed for two hosts

**Found by:** An independent test of the operator's tools, by reading the Helm chart. It was then shown on real processes
with loopback addresses of their own. No Kubernetes took part.

**How it showed:** A file with both copies on one machine was not short of copies, and got no replica elsewhere.

**Cause:** A worker's host was taken from its address, and each pod has its own.

**Fix:** `foresum worker --host` names the machine, for the placing of replicas and shards. The chart passes the node's
name, and spreads workers over nodes as it does coordinators.

**Test:** `tests/repair/test_hosts.py`, and `test_workers_are_spread_over_machines_and_know_their_own` in
`tests/deploy/test_chart.py`.
