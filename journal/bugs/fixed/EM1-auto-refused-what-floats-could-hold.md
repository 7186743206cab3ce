# EM1. `bits="auto"` refused models that floats could hold

**Found by** a lead from an independent test of models.

**How it showed.** `KMeans` with a year, and bins after PCA, were refused as not accurate.

**Cause.** Floats were tried for a miss that the search found, but not for one that the samples showed.

**Fix.** They are tried for both. A number of bits is still refused.

**Test.** `test_auto_keeps_in_floats_what_no_precision_can_hold`. Five tests required the refusal of `bits="auto"`. They now require the same one of `bits=16`, and four also that `"auto"` keeps floats.

**Cost.** Such a model's rows are dearer, which the report says.
