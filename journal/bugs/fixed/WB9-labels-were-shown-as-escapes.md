# WB9: labels were shown as escapes

An independent test of the pages found it.

**How it showed.** `Prüfen` was unreadable, `low, review` looked like two labels, and an empty one was blank.

**Cause.** Labels were escaped as tenants' names are, and never quoted.

**Fix.** Letters stay, and anything but a plain word is quoted.

**Test.** `TestUsers/VerifierPageSaysWhatIsSo`.

**Cost.** None.
