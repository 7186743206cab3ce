# TXT4. A faint word was not marked

**Found by** an independent test of texts and claims' lines.

**How it showed.** A Llama had rare words whose embeddings had decayed. Notes of such a word got other scores, with no mark.

**Cause.** A table has one unit, so a small row keeps a bit or two. The row was scaled up before its normalization, and so no longer looked faint to the importer.

**Fix.** `scaled/faint.py` finds each table whose rows reach a normalization with nothing added, pooled or not. A row whose rounding could be over 0.5% of the result marks its request. That needs no samples. An exponent for each row would keep such words right, and cost every token a product.

**Test.** `test_a_faint_word_is_marked`. That failed before the fix.

**Cost.** One lookup for each token, and only in a model that has such a row.
