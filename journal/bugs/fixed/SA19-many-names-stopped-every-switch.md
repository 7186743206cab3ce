# SA19. Many names stopped every switch

We found this by [going through all that grows](../../what-grows.md). With 9,000 long names, logging a switch failed for good. On PostgreSQL 3,800 would do, or 20,000 short ones.

**Cause.** One cached value listed every name's last logged switch.

**Fix.** The list goes on in further values. Release 0.2.0 reads the first, and at worst logs a switch again.

**Test.** `TestTheSwitchesOfManyNamesAreEachLoggedOnce`.

**Cost.** One more call for every 3,500 names.
