# VA7. An erasure's notice that a go-on gave up was not logged again

An independent test of the fixes to access found this.

**How it showed.** A bucket's replica had the keyring, and lacked the segment with the notice. After a go-on from it, every audit failed with "the log records no erasure".

**Cause.** The scheduler believed the segment's number that the keyring had noted.

**Fix.** It reads that segment, and erases the tenant again unless the notice is there.

**Test.** `TestAnErasureWhoseNoticeWasGivenUpIsLoggedAgain`, in `internal/storage/vault`.

**Cost.** Three reads for each erased tenant when a scheduler starts.
