# CLI15. A bound note lost its carriage returns

**Found by** an independent test of the clients.

**How it showed.** A CSV cell with CR LF was bound with LF, so the same table in Parquet tied none of its receipts.

**Cause.** Package csv drops that carriage return even inside quotes.

**Fix.** It is doubled before package csv sees it, for tables of scores too. `salt` and `audit` also try the earlier spelling, so old receipts stay tied.

**Test.** `TestASearchTriesTheEarlierSpellingOfALineEnd`, and the strings among [the shared cases](../../one-meaning.md).

**Cost.** A run that 0.3.0 began on such a file can't be resumed: those claims now have other values.
