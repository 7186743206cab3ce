# CL15. PyYAML could not read `openapi.yaml`

An independent test of the clients found this.

**How it showed.** Loading the file failed with a duplicate anchor.

**Cause.** Two anchors had one name. YAML and our Go library allow that, and PyYAML does not.

**Fix.** The second has its own name.

**Test.** `TestTheDescriptionOfTheAPIRepeatsNoAnchor`, in `test`.

**Cost.** None.
