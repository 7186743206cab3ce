# WB12: the pages fitted small screens badly

An independent test of the pages found it.

**How it showed.** On a phone the zones ran over the edge. Two labels overlapped, and `/admin/` got 404.

**Cause.** The table of zones could not scroll, long names could not wrap, and a tree with no joins still had their label.

**Fix.** Those are mended, and the addresses with a slash lead to the pages.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
