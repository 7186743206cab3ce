# A running node that missed both steps trusted a retired authority for good

**How it showed.** An independent review broke the fix of U5 and U8. A store was out of the operator's reach while the authority was replaced and retired with `--force`. It could reach a gateway, and yet went on taking the stolen certificate.

**Cause.** A node that trusted one authority stopped asking once a gateway had been sure of it.

**Fix.** Such a node asks again every 30 s.

**Test.** `TestARunningNodeThatMissedBothStepsLearnsOfARetiredAuthority` in `internal/node/rpc`. `TestEachRoleAsksWhetherItsAuthorityIsRetired` in `test` checks that gateways, stores and provers all ask.

**Cost.** Each node makes one more handshake every 30 s.
