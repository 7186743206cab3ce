# ZM1. Some versions of 0.2.0 could not be published again

**Found by** an independent test of the fixes to `prepare` and the importer.

**How it showed.** 0.2.0 published a QDQ file with a `LayerNormalization` of bytes. After the upgrade it still proved. Once it was retired, the same file got another commitment, and the old one could not be brought back. A lost file of such a version could not be mended either, nor one of a file that is now unfit, or whose `--columns` are now refused.

**Cause.** [KN35's fix](KN35-a-quantized-file-differs-from-onnx-runtime.md) and others changed what such a file means, and a sealer imported only by today's rules.

**Fix.** `importer.ImportEarlier` reads a file as 0.2.0 did. A sealer uses it only if the gateway says that the name has had that very commitment, so no new version gets the old rules.
`model publish` compiles both readings of such a file. It publishes whichever the name has: the active one first, then a live one, then a retired one. It warns if that is the old one, in Python too, and `--corrected` makes the new one. If both are live, both are mended.

We first meant to publish the new reading by default. But "publish it again with the same flags" may include `--activate`, and a mend would then have switched tenants to a commitment that they have not pinned.

An independent test of the first fix found that Python lost the warning and had no `corrected=` (FM1), and that a retired corrected version was preferred to an active old one (FM2).

**Test.** `TestAVersionOfTheEarlierReleaseIsPublishedAgain`, on both kinds of storage, and `TestEachKindOfFileThatChangedCanStillBeReadAsTheEarlierReleaseDid`. Both use 0.2.0's own program.

**Cost.** Such a file is compiled twice if its name exists. So a file that is refused for its work is tried again with 0.2.0's looser count, which can take minutes. An old gateway can't bring such a version back through a new sealer.
While the corrected version is live, or if both are retired, only the HTTP call or the Go client can bring back a retired old one, with its old manifest.
