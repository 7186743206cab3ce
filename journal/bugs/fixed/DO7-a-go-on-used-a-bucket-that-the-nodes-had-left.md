# DO7. A go-on used a bucket that the nodes had left

An independent test of the operator's tools found it.

**How it showed.** The gateways and schedulers were given a replica's URL, as the guide said, and served from there. A later `store go-on` ran in the first bucket, gave up the newer results, and began an incarnation that no node could find.

**Cause.** The operator's commands take their URLs from `admin/node.json`, which the guide left out.

**Fix.** The guide names that file. A go-on refuses if a node of its folder has a bucket with later markers than its own. To refuse any other URL would stop an operator who reaches the same bucket another way.

**Left.** If only the nodes' own hosts have the new URL, the go-on can't know. It says how many segments it gave up, and a second one with the right URL indexes them again.

**Test.** "a go-on refuses a bucket that the nodes have left", in `test/storage`.

**Cost.** For each other URL, a go-on makes 40 listings of each bucket, or waits up to 15 s for one that is out of reach.
