# A proxy's 404 counted as a missing marker, so an old database served

**How it showed.** The database came back without its last segment, and a proxy in front of the bucket answered a starting gateway with a plain 404. The gateway said ready, and accepted another request under the ID of a result.

**Cause.** The S3 client takes any 404 for a missing object. It also took a proxy's 200 for a write that had succeeded, and its 412 for an object that exists.

**Fix.** A 404 or a 412 counts only with S3's error document, a listing only with its own document, and a write only with an `ETag`. Anything else is an error, and is tried again.

**Test.** `TestAProxysPageIsNotTheBucketsAnswer`, in `internal/storage/store/external`.

**Cost.** None.
