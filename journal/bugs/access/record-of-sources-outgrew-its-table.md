# A table that was loaded through staging tables refused loads for good

**Found by** an independent test of scale.

**How it showed.** With a new staging name for each load, a table of 400 columns was refused at load 175.

**Cause.** `Entry.made_from` gained every column of every private source, and lies in a record of 4 MB.

**Fix.** Past 2,000, the sources that are gone are folded into one digest for each owner. A digest covers only itself, so no
grant is kept by mistake. Origins still gain 26 bytes for each new name, which a purge of that name needs.

**Test.** `tests/access/test_identity.py`.
