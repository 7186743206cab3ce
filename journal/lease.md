# A majority's lease, and changes that name what they follow

The design is in [docs/design/lease.md](../docs/design/lease.md).
