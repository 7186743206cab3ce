# KB3. A revoked node's pod blocked upgrades and drains

**Found by** an independent test of the chart and the alerts.

**How it showed.** A revoked node's pod could never be ready again, so a rollout would stop at it. A revoked gateway stayed ready until it restarted, and answered 503 to all that the Service sent it.

**Cause.** `secrets.sh` named each Secret for its node, and a revoked name is never used again. A gateway's readiness asked only whether it had ever held a lease.

**Fix.** A Secret is named for the pod in its node's address, and revoked nodes are left out. So a new node takes over the pod. A revoked gateway is not ready.

**Test.** `TestANewNodeTakesTheSecretOfARevokedNodesPod` and `TestANewNodeIsReadyOnlyOnceItCanWork`. The guide's steps have not been run on Kubernetes.

**Cost.** A pod's name may differ from its node's.
