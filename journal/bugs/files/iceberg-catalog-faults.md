# A silent Iceberg catalog held a table for ever, and a catalog read S3 by itself

**Found by:** A reading of pyiceberg, then shown with a stand-in for a REST catalog on loopback.

**How it showed:** A request that got no reply never ended, so that worker never listed the table again. Status 429, 500,
502 or 504, or a dropped connection, failed an add or a refresh at once. A SQL catalog opened the metadata file with
pyiceberg's own reader, which has its own search for credentials, and not the one that the manual gives.

**Cause:** pyiceberg sets no timeout, and only status 503 was known to pass.

**Fix:** A catalog is asked on a thread that is left behind after 30 s. Those faults pass, as S3's do. Every catalog is
given Foresum's own reader. A table of Iceberg's version 3, made by editing a metadata file, was read rightly as it was.

**Test:** `tests/tables/test_iceberg_catalogs.py`.
