# Joins to a growing table filled the coordinator's memory

**Found by** an independent test of ordinary work with default settings.

**It showed** as growth from 183 MB to 3.3 GB in 14 joins.

**Cause.** A lookup's rows stayed as a draft until an entry named them, which none did if a refresh came first. Drafts
were limited only in number.

**Fix.** The rows are held just while their commit is under way. Other drafts are limited to 512 MB. The same joins now
stay under 600 MB.

**Cost.** A refresh whose draft is pushed out by 512 MB of others is worked out again.

**Tests.** `tests/tables/test_growing_lookups.py`.
