# DES5. A request's lane could change after its acceptance

It had the cause and the fix of [LIM4](LIM4-one-tenants-burst-takes-all-out-of-line.md).
