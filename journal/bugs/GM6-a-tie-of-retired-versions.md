# GM6. A tie of retired versions goes to the corrected one

An independent test of the last fixes to `prepare` and the clients found it. **It is open.** No fix has been tried, and it has no test.

**How it showed.** Both versions of one file were retired: 0.2.0's and the corrected one. The original `model publish --activate` brought back the corrected one, with no warning. Tenants who had pinned the other would be refused.

**Cause.** `standing` is the same for both, and a tie goes to the later reading. Its scores are the right ones.
