# STO3. The listing never passed segments that were given up

An independent test of the stores found it. It is [ACC2](ACC2-a-gap-cut-the-listing-short.md).
