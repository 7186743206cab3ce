# A86. A renewal on a hung disk kept revoked tokens valid

**Who found it.** An independent tester, who tried to break the fix for P13.

**How it showed.** A gateway's disk was frozen, its certificate was renewed, and then a tenant was revoked. Forty seconds later the token still read results there, and had new requests accepted.

**Cause.** One lock guarded the keys in use, and was also held while `keys.json` was read or written. The goroutine that follows the tokens takes that lock to pass on retired keys. The file is read every second, so a disk whose reads hang needed no renewal.

**Fix.** The node's files have a lock of their own, and no other is held while they are read or written. Three relatives were fixed too:

- A store's replacement was saved under the lock that every call to another node takes.
- The retirements in a `keys.json` that the operator sent waited for its write. They now come into force first.
- After beginning a write of its tokens, a gateway waited up to 3 s before it read the next revocation. Once it serves calls, it now waits 50 ms.

A gateway still holds the stores' answers back while it saves a new incarnation, as it must. By reading, it then learns of revocations as it does without a quorum, from single stores and other gateways, within about 3 s.

**Test.** `TestAKeyIsRetiredWhileAReadOfTheKeysHangs`, `TestAKeyThatIsRetiredDuringAWriteOfTheKeysStaysRetired`, `TestTheOperatorRetiresAKeyWhileTheDiskHangs`, `TestANodeMakesCallsWhileItSavesAStoresReplacement` and `TestARunningGatewayDoesNotWaitForOneWriteBeforeItReadsTheNextRevocation`.

**Cost.** If a write takes over 50 ms, a revoked token gets 503, and not 401, for up to 300 ms longer. A node that missed both steps of a replacement has no key of that kind while it writes the file that brings the new one.
