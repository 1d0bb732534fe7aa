#!/bin/sh
# The main job, on the cluster at FORESUM_URL. Its argument is a folder from `foresum generate`.
set -eu

echo "Adding the table and storing its samples"
foresum tables add events "$1" --no-rollups --wait

sql="SELECT format, count(*) AS impressions, sum(price_micros) / 1e6 AS spend
FROM events WHERE won GROUP BY format ORDER BY spend DESC"

printf '\n%s\n\nFirst to within 5%%:\n\n' "$sql"
foresum query --error 0.05 --stop-when-ready "$sql"
printf '\nThen to the exact answer:\n\n'
foresum query --no-reuse "$sql"

printf '\nAnd from rollups, with no scan:\n\n'
foresum tables add events "$1" --replace --wait
foresum query --no-reuse "$sql"
