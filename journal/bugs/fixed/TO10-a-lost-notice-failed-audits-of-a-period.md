# TO10. A lost notice failed the audits of earlier periods

**Found by** an independent test of the operator's tools.

**How it showed.** A go-on gave up the last segments, and with them an erasure's notice. After `tenant erase` was run again, an audit of an earlier period still said that the log records no erasure.

**Cause.** The keyring names the segment of each notice, and kept the higher of two numbers, in case two processes raced. The lost notice had the higher one.

**Fix.** A higher number stays only if it was noted while this call ran. A keeper also corrects the number of an expiry's notice, even when it has no key left to destroy.

**Test.** `TestTheRingForgetsANoticeThatAGoOnHasLost`.

**Cost.** One more reading of the keyring for each deletion.
