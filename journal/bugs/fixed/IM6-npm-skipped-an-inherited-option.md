# IM6: npm skipped an inherited option

An independent test of the clients found it.

**How it showed.** A `tenant` that was a getter, or inherited, was not checked.

**Cause.** The options were copied by spreading, which takes only an object's own fields.

**Fix.** Each known option is read by name, and so is every inherited field.

**Test.** `TestUsers/NpmPackage`.

**Cost.** None.
