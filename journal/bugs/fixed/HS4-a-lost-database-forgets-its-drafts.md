# HS4. A lost database forgets its drafts

**Found by** the history of seed 7088, on crowded cores.

**How it showed.** The bucket timed out, so three bodies were written and never committed. The cluster then went on from an older database, and everything expired. The three bodies kept their rows.

**Cause.** Only its row in the table `drafts` leads to [a body that was never committed](../../retention.md#bodies-that-were-never-committed). A go-on or restore rebuilds the other tables from the bucket, which does not say which bodies are drafts.

**What is exposed.** The rows are ciphertext, and the erasure or expiry still deletes their keys. To read them takes the bucket, an earlier copy of the keyring, and the master key of that copy. No result is lost or changed. The built-in stores have no such table.

**Why it stayed open in 0.3.0.**

| Option | Why not |
|---|---|
| List `bodies/` in each go-on, and take what no header names | It reads all of history before the cluster serves. A body also doesn't say when it expires |
| Thin a body by its object's date | A bucket whose clock is behind would delete results |
| Copy the rows that linger into the bucket | It misses the bodies that are being written when the database is lost |
| Keep each draft's record in the bucket, in place of the table | This removes the cause, and is the one to build. It adds two calls to the bucket for each segment, one of them before an in-line answer, and needs a migration. It was too late in 0.3.0 to time that |

**Fix, in 0.3.1.** Each draft has an empty object under `pieces/drafts/`, written beside its body, and a go-on or restore makes the rows again from those. A sweep deletes the objects whose rows are gone, and moves those of abandoned drafts to `drafts/`. A first version left them under `pieces/`, which `test/jobs` demands to be empty once work has ended.
The table stays, since its row comes before the body at less cost than an object could. So a draft is missed only if its object never arrived, and the database then lost its row too.

**Test.** `TestABodyThatWasNeverCommittedIsThinnedAfterTheDatabaseIsLost` was marked as failing, and passes.

**Cost.** One more write for each segment, which adds no round trip, and later a deletion. Drafts of earlier releases have only their rows.
