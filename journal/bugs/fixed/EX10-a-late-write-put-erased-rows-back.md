# EX10. A late write put an erased tenant's rows back

An independent test of external storage found it.

**How it showed.** A write that deleted one tenant's rows arrived after a second tenant's erasure, and put that one's rows back for good.

**Cause.** Thinning read a body and wrote it back with no condition, and visited each segment once.

**Fix.** The write has `If-Match`, as has that of the keyring. Not every bucket honours that, and an operator or a replica may put an old object back. So each scheduler also goes round the log for good, and `fsck` thins what it finds too full.

**Test.** `TestALateWriteBringsNoErasedRowsBack` and `TestAnObjectThatIsPutBackIsThinnedAgain`.

**Cost.** A body that is thinned is read twice. Once anything has been erased or has expired, each scheduler reads eight segments every six seconds, which is about $7 a month on S3. A lap of a million segments takes nine days.
