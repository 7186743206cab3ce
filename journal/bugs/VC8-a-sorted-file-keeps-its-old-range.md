# VC8: a sorted file keeps its old range

An independent test of the fixes to tables found it. pandas saves the IDs 101 to 103 as a range. pyarrow then sorts the rows, and copies that range unchanged. So 102 gets another claim's score.

The IDs were lost before the file reached us: pandas reads the same wrong ones from it. Nothing in the file shows the sorting. The only fix is to refuse every range named `id`, and then a pipeline would be refused on just those days when its IDs have no gap. We read the file as pandas does, and list this under the known issues. A sorted table of pyarrow that is given to Python has the same fault.

**In 0.3.0** what is left is stated as [a limit](../limits.md).
