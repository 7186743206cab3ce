# GM6. A tie of retired versions goes to the corrected one

An independent test of the last fixes to `prepare` and the clients found it.

**How it showed.** Both versions of one file were retired: 0.2.0's and the corrected one. The original `model publish --activate` brought back the corrected one, with no warning. Tenants who had pinned the other would be refused.

**Cause.** `standing` is the same for both, and a tie goes to the later reading. Its scores are the right ones.

**Fix.** If both are retired, the command brings back 0.2.0's, with the usual warning. The same command made that one, and only `--corrected` ever made the other.

**Test.** `TestAVersionOfTheEarlierReleaseIsPublishedAgain`, in `test/upgrade`.
