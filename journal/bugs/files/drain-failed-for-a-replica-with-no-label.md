# A drain failed for a replica with no label

A file was deleted while its replica's worker was down, and a backup was then restored. A restored record removes no replica, so that
one stayed set aside. Once its label was lost too, a drain would not copy it, as a copy was held to the label's hash. The drain ended
with 3 and named it, and only a purge helped. Seed 42 of the model of files showed this.

Such a replica is now handed over like any other that is set aside. The checksums of its own index vouch for the copy.
