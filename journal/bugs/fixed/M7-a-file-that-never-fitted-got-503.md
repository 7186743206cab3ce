# M7. A file that could never fit got 503

**How it showed.** An idle gateway answered an upload of 236 MiB with "send it again", every time, and only after the command had compiled for 35 s.

**Cause.** The check of the length counted on all of the open requests' memory, while the import got only what the live heap left of it.

**Fix.** The check takes off the live heap too, up to the 64 MiB that an idle gateway may hold. The answer is then the 413 that names a `GOMEMLIMIT`. `model publish` asks before it compiles, though it can't yet count the manifest.

**Test.** `TestAnUploadThatFitsOnlyAnEmptyHeapIsToldTheLimitThatItNeeds` and `TestAModelThatCouldNotBeImportedInTheHeapIsRefused`, in `internal/role/gateway`.

**Cost.** One more collection for an upload of over 96 MiB.
