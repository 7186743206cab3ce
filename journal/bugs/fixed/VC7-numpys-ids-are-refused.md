# VC7: NumPy's IDs are refused

An independent test of the fixes to tables found that `np.savetxt` writes the ID 17 as `1.700000000000000000e+01`, which is now refused with its line and column.

We keep that. Release 0.2.0 took the file, but dropped its IDs, which was TL2. `fmt="%d"` for that column gives the IDs.
