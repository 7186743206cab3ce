# UO8. One lost segment stops every later backup

An independent test of the operator's tools found it. **It is open.**

**How it shows.** The bucket loses a segment's body that no backup has. Every backup then fails at that segment, so no later result can be backed up, even once the lost ones have expired.

**Cause.** A backup is a chain of whole segments. An expiry replaces a body's names and rows by their hashes, but its first part, the list of the outcomes, stays for good. The header's hash of the body covers that list and those hashes.

**Options.** We have weighed these by reading the code, and have built none.

| Option | Obstacle |
|---|---|
| Make the expired form from the header, or from the database | It needs the list and the hash of each deleted part, which only the lost body had |
| Leave the segment out | A store's index stops at a gap, so the restored cluster would accept nothing |
| Keep the header alone, as a new form of segment | This is the way, since the chain needs only headers. But it is a new stored format. Both kinds of storage, the packs, the usage, `fsck` and `audit` read the list, and 0.2.0 would take such a segment for damage. For results that have not expired, it also needs a command by which the operator gives them up |

**Test.** `TestABackupNeedsNoBodyWhoseResultsHaveExpired` is expected to fail.
