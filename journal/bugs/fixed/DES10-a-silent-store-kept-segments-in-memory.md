# DES10. A silent store kept segments in its peers' memory

This is [STO5](STO5-a-slow-store-made-another-hold-a-whole-model.md), whose bound of 64 MiB holds for segments too.
