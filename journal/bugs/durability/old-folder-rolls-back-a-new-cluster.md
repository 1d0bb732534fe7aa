# A folder from before a restore rolled back the new cluster

**Found by:** An independent test of the operator's tools.

**How it showed:** One coordinator of three was restarted on its earlier folder. All three then served the old
ledger, or two different ones.

**Cause:** etcd derives its ids from the members' addresses and a token, and none was given. So a refounded
cluster had the old one's ids.

**Fix:** The first coordinator draws an id at founding. Each keeps it in `etcd/cluster`, reports it in its
standing, and gives it to etcd as the token. A disk of another cluster counts as empty. Its coordinator stays
until the others have a quorum, so that they need not wait for it, and then exits.

**What that left open:** Clusters from before 0.3.0 all had the empty id, and so were not told from each other. A test
confirmed it: the stranger's folder was never refused.

**Second fix:** Such a cluster draws an id through its ledger. Each member notes it in `etcd/proposed` once it is vetted, and takes it
once all have noted it. With one step, a crash between two members' writes would have made one of them a stranger.

**Cost:** A copy of a member's own disk from before that moment is refused too. Its coordinator must start on an empty folder.

**Third fix:** At the very first start after the upgrade, no disk has an id. But in one cluster a term and index have
only one entry, so members compare the first entries of their logs. That shows nothing if the two openings share no term
and index, as when the first elections differed or etcd has dropped its oldest file.

**Test:** `tests/ledger/test_identity.py`.
