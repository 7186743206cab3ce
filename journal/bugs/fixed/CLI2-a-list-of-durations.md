# CLI2. A list of durations was scored in microseconds

**Found by** an independent test of the clients.

**How it showed.** `submit` gave 864,000,000,000 for 10 days, with no mark. Lists of periods and of categories were taken by their stored numbers too, and a list of structs with one field by that field.

**Cause.** The metadata of Arrow and Spark was read only for whole columns, and any path to one leaf counted as a list.

**Fix.** The metadata is followed down through lists. Every step from a Parquet column to its leaf must be a list.

**Test.** The lines of durations, categories and structs among [the shared cases](../../one-meaning.md). No file of Spark with a list of intervals was tried.

**Cost.** None.
