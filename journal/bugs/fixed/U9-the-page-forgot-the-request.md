# U9. The page forgot the request

**How it showed.** After two receipts were dropped at once, the page had dropped the request file in silence, and another claim's receipt was then green.

**Cause.** A drop of too many files cleared all three files.

**Fix.** It clears only the receipt. A request or inclusion file that came in that drop is kept too, so the next receipt is held to it.

**Test.** `TestUsers/VerifierPage`.

**Cost.** None.
