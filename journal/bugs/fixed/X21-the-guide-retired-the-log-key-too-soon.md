# The Kubernetes guide had the log's key retired before tenants could have the new one

**How it showed.** An independent review found it by reading. The guide said that the other kinds of key go the same way as the authority, which is retired after 120 s. A client that has only the old log key then stops.

**Cause.** The wait is for the kubelets, and the log's key must also wait for the tenants.

**Fix.** Since 715d25b the guide says to give tenants the new key in place of that wait. The commands were right, so nothing else changed.

**Test.** None, since only a sentence was wrong.

**Cost.** None.
