# O20. A maintenance page was taken for the bucket's word that it had written a segment

An independent tester found this bug, and its twin O21.

**How it showed.** The bucket was down for 3 s behind nginx, whose maintenance page had the status 200. A segment went nowhere and was committed, so its results were lost for good. A move to external storage sealed the stores with a segment missing. In O21, `fsck` and `audit` called sound objects damaged.

**Cause.** Any success with an ETag counted as the bucket's, and a static page has one. The size of an object that failed its checksum came from a HEAD, which got the same page.

**Fix.** A write counts only if the answer's ETag is the MD5 of the bytes that were sent, or else if those bytes are read back. The size of a damaged object comes from a listing, which a page can't pass for.

Requiring an empty body was rejected, since a page may be empty.

**Test.** `TestAMaintenancePageIsNeitherAWriteNorDamage` and `TestAWriteWithAnotherETagIsReadBack`, in `internal/storage/store/external`. The test of `Reach` used such a page to stand for a damaged object, and now damages only the object.

**Cost.** One more MD5 for each write. A bucket whose ETags are not MD5s, as with SSE-KMS, has each write read back, which adds a round trip to each acceptance.
