# ADM3. On PostgreSQL a second restore kept the old tokens

**Found by** an independent test of the operator's tools, in stage 1.

**How it showed.** A backup was restored with `--keep-tokens`, and again without. The second run said that it took no tokens, and the old ones worked.

**Cause.** A load only adds to the database's tokens.

**Fix.** A load revokes each token of the old cluster that the database has, and that this run does not keep.

**Test.** `TestARestoreThatKeepsNoTokensEndsThoseThatAnEarlierOneKept`, on both kinds of storage. It failed before on PostgreSQL.

**Cost.** A third restore into that database can't bring those tokens back.
