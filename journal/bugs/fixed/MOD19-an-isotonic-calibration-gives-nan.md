# MOD19. An isotonic calibration gave NaN

**Found by** an independent test of fitted models.

**How it showed.** If each of three classes' calibrators gives 0, scikit-learn gives equal probabilities. The file gave NaN, unmarked.

**Cause.** It divided by their sum.

**Fix.** A sum of 0 gives what scikit-learn does, also for `modified_huber` and `OneVsRestClassifier`. A result is marked on a piece of the calibration that is so steep that last bits move it by more than the tolerance.

**Test.** `test_classes_whose_calibrators_all_give_zero_are_equally_probable` in `test_fitted_closed.py`. It fails with 0.3.0's package.
