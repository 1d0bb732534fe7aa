# A folder from before a restore rolled back the new cluster

**Found by:** An independent test of the operator's tools.

**How it showed:** One coordinator of three was restarted on its earlier folder. All three then served the old
ledger, or two different ones.

**Cause:** etcd derives its ids from the members' addresses and a token, and none was given. So a refounded
cluster had the old one's ids.

**Fix:** The first coordinator draws an id at founding. Each keeps it in `etcd/cluster`, reports it in its
standing, and gives it to etcd as the token. A disk of another cluster counts as empty. Its coordinator stays
until the others have a quorum, so that they need not wait for it, and then exits.

**Limit:** Clusters that earlier releases founded all have the empty id. They are told from any new cluster,
but not from each other.

**Test:** `tests/ledger/test_identity.py`.
