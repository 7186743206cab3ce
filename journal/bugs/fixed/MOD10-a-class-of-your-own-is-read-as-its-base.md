# MOD10. A class of your own was read as its base

**Found by** an independent test of fitted models.

**How it showed.** A subclass of `XGBClassifier` with a rule, or of `Pipeline` with a cap, gave 0.47 for 1.0.

**Cause.** A reader was chosen by any base class, or by an attribute such as `steps`.

**Fix.** `libraries.own_class` refuses any model or step whose class, or the object itself, has a method in the place of the library's, unless that only trains or describes it. A step whose arithmetic we write out is also refused for a parameter that we don't know.

**Test.** `OwnCodeTest` in `test_fitted_closed.py`. Its refusals fail with 0.3.0's package.

**Cost.** A search of another library with its own `predict` is refused. Its `best_estimator_` is taken.
