# O153. A gateway with an abandoned bucket closed the database for all

An independent tester found this way around the fix for [O133](O133-a-gateway-wrote-to-an-abandoned-bucket.md).

**How it showed.** The cluster went on in a replica that was one segment behind. A gateway with the first bucket's URL recorded in the database that it lacked a segment, and every gateway answered 503 until another go-on.

**Cause.** Reads that need no commit remembered that bucket's markers, and those counted against the database though the bucket had been refused.

**Fix.** A bucket's markers count against the database only once it has been seen to have the database's incarnation. No segment is read by its number from one that was seen to lack it.

**Test.** `TestABucketThatAGoOnLeftBehindDoesNotCloseTheDatabase`, in `internal/storage/store/external`.

**Cost.** None.
