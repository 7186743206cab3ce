# WB10: different names looked the same

An independent test of the pages found it.

**How it showed.** Two spaces looked like one, and a literal escape like a Cyrillic letter. An output's name could reverse the text.

**Cause.** Backslashes were not escaped, spaces collapsed, and outputs' names were shown as they were.

**Fix.** All pass through one function, which quotes them and spells out what can't be seen.

**Test.** `TestUsers/VerifierPageSaysWhatIsSo`.

**Cost.** None.
