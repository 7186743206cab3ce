# U6. The page was green for a file that only a retired key had signed

**How it showed.** `verify` warned of such an inclusion file, and the page did not. Whoever stole the old key could have a receipt of their own shown as the network's.

**Cause.** The page never read `retired_key`.

**Fix.** It shows the same note, in the colour of a warning.

**Test.** `TestUsers/VerifierPage`.

**Cost.** None.
