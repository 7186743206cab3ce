# O171. On external storage, `store go-on` used a counter again

An independent tester found this way around the fixes for [O132](O132-go-on-did-not-fence-the-earlier-database.md) and [O133](O133-a-gateway-wrote-to-an-abandoned-bucket.md).

**How it showed.** A replica of the bucket lacked an earlier go-on, and the cluster went on with it and an empty database. A gateway with the first bucket's URL confirmed a result whose only copy was there. One with the first database's URL accepted a request, and closed the new database for all.

**Cause.** Whatever was left behind is known by its lower counter, and the new counter only exceeded those that the database and the bucket had.

**Fix.** As on the built-in stores, it also exceeds the clock in seconds, the counter in the operator's folder, and that of each running gateway. A `restore` to external storage takes the clock too, since two from one backup had the same counter. A counter can be used again only if the clock is behind the one that chose it, and neither the folder nor a running gateway knows of it.

**Test.** "a go-on uses no counter again" in `TestExternalStorage` tries each of the three alone.

**Cost.** Counters on external storage are no longer small numbers.

An independent tester found two more costs, both only beside a build from before this fix, which was never released. `store go-on` refuses while such a gateway runs (O190). `fsck` exits 3 on such a build's bucket if it may not write the incarnation's copy (O191).
