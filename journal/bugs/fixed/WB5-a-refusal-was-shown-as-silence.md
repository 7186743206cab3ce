# WB5: a refusal was shown as silence

An independent test of the pages found it.

**How it showed.** With the stores down, a mistyped token gave "does not answer", and no form.

**Cause.** Any answer but 200, 401 and 403 was taken for none.

**Fix.** The page shows the gateway's reason and the form, hides the old rows, and keeps trying.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
