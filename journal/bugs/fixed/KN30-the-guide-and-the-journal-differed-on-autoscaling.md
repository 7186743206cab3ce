# KN30. The guide and the journal differed on the autoscaler's check

**Found by** an independent reading of the documents.

The Kubernetes guide said that the check had not passed with 0.2.0. [The journal](../../promises-checked.md) records a later run in which all of it did, and the guide had not been updated. It now says so. No code changed, so there is no test.
