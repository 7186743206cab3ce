# EXT10. A retried write was called an intruder

**Found by** an independent test of external storage.

**How it showed.** A bucket with SSE-KMS stored a manifest, answered 500, and got it again. From then on `backup` and `restore` warned of an intruder.

**Cause.** Two versions of a name counted as alike only if their ETags were. With KMS an ETag is no hash.

**Fix.** The later version is read, and must be the manifest that its name says. A manifest that a sweep deletes between the listing and its read is no longer called meddling either.

**Test.** `takes a repeated write for its own`, in `TestALockedBackup`.

**Cost.** One read for each write that was repeated.
