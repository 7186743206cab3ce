# KNO30. `status` skips checks that other commands make

**Found by** a reading of what the pages of 0.3.0 admit. It is open, and has no test.

**How it shows.** With two of four stores down, `status` was seen to suggest a `store go-on` that refuses. By reading, it may miss a lost segment just after a notice, and it doesn't count standbys. We have repeated none of these.

**What proved false.** The report also said that `model activate` takes a version whose weights are lost. We switched to a published version with no weights, and got 422. Commit 36b6a250 added that check.
