# O130. One flipped bit in a marker stopped all results

An independent tester found this bug.

**How it showed.** With the bucket's last marker damaged, no request got an outcome, while `status` said ready and redundant. `fsck` exited 3, and `store go-on` failed. With an earlier one, that segment's results were 503 for good.

**Cause.** A marker was made again only if it was missing. Damage was retried like an outage.

**Fix.** A damaged marker counts as a lost one, and is written again from the database by whoever needs it, or by `fsck`. If a go-on meets one at the log's end that the database does not know of, it says to put it back or delete it.

**Test.** `TestADamagedMarkerIsMadeAgain`, in `internal/storage/store/external`.

**Cost.** A marker can now be overwritten, though only after the bucket has shown it to be damaged.
