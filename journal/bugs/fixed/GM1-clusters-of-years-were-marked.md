# GM1. Clusters of years were marked

An independent test of the last fixes to `prepare` and the clients found it.

**How it showed.** `KMeans` with a year among its columns, and over 512 weights, marked 17 to 65% of ordinary requests.

**Cause.** FM10's fix let only 512 weights be added in order, unless trees followed.

**Fix.** The limit is 4,096 for every jump. It applies only if the samples show that marks would be common. None of the three models now marks any of 500, and FM10's script still passes.

**Test.** `test_many_clusters_of_years`.

**Cost.** Such a model pays about 0.00002 core-seconds a row for each weight.
