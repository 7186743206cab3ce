# SS7. A master key that 0.2.0 retired is not recognised

**Found by** the fix of [OP13](fixed/OP13-a-restore-put-a-retired-master-key-back.md). It is still open.

**How it showed.** `keys replace master-key` takes such a key, which then reads later results.

**Cause.** That release deleted a retired key, and kept no fingerprint.

**Why no fix exists.** The keyring's generations are random, and it is wrapped under the present key alone. So nothing in the cluster depends on the retired key, and it can't be told from a new one.
`restore --master-key` could note each key that opens a backup. But from an old folder that may be the present key, and the key is given to no node anyway.

**Test.** `TestAMasterKeyThatTheEarlierReleaseRetiredIsRefused` is expected to fail.
