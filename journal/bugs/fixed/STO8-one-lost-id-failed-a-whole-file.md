# STO8. One given-up ID failed `/v1/known`, and so a whole file

An independent test of the stores found it. It is [ACC3](ACC3-one-lost-outcome-stopped-a-whole-file.md).
