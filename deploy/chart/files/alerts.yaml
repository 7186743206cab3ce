# Alert rules for Prometheus, with or without Kubernetes. Scrape every node under the job "sliceproof".
# If one Prometheus watches several clusters, give each a label "namespace" of its own.
groups:
  - name: sliceproof-results
    rules:
      - alert: SliceproofResultWithheld
        expr: increase(sliceproof_gateway_withheld_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A stored result did not verify, so the gateway did not release it. Run sliceproof audit.
      - alert: SliceproofRequestsFailed
        expr: sum by (namespace) (increase(sliceproof_scheduler_outcomes_total{status="failed"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Accepted requests have failed, and their IDs are spent. Read the scheduler's log.
      - alert: SliceproofRequestsLate
        expr: sliceproof_scheduler_state{of="oldest_seconds"} > ignoring (of) sliceproof_scheduler_state{of="deadline_seconds"}
        labels: {severity: critical}
        annotations:
          summary: An accepted request is past its deadline. Look for lost provers and slow storage.
      - alert: SliceproofSchedulerRelisted
        expr: increase(sliceproof_scheduler_relistings_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The scheduler had lost track of an open request, and has recovered. Report this bug with the logs.

  - name: sliceproof-service
    rules:
      - alert: SliceproofNodeDown
        expr: up{job="sliceproof"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node has not answered for five minutes.
      - alert: SliceproofNotScraped
        expr: absent(up{job="sliceproof"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Prometheus knows of no node, so no other alert can fire. Either none runs, or the job has another name.
      - alert: SliceproofNoGateway
        expr: count by (namespace) (up{job="sliceproof"}) unless count by (namespace) (sliceproof_gateway_serving == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway is serving, so tenants get no answers. Check the gateways and the storage.
      - alert: SliceproofGatewayRefusesAll
        expr: sliceproof_gateway_serving == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: A gateway answers 503 to every call. It can't reach the storage, or has been revoked.
      - alert: SliceproofNoScheduler
        expr: count by (namespace) (up{job="sliceproof"}) unless count by (namespace) (sliceproof_scheduler_state)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No scheduler is elected, so nothing is proved. Check the schedulers, their clocks and the storage.
      - alert: SliceproofNoProvers
        expr: sliceproof_scheduler_state{of="provers"} - ignoring (of) sliceproof_scheduler_state{of="suspended_provers"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No prover can be given work, so new requests are refused.
      - alert: SliceproofNoSealers
        expr: sliceproof_scheduler_state{of="sealers"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The scheduler hears no sealer, so no result is finished and new requests are refused.
      - alert: SliceproofProversMissing
        expr: sliceproof_scheduler_state{of="missing_provers"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The autoscaler has not brought the cores that were declared, so bulk jobs may be late. Check its limits and your quota.
      - alert: SliceproofRoleIsShort
        expr: sum by (namespace, role) (sliceproof_nodes_wanted) > sum by (namespace, role) (max by (namespace, role, zone) (sliceproof_nodes_up))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The traffic needs more nodes of the role {{ $labels.role }}.
      - alert: SliceproofNoZoneToSpare
        expr: max by (namespace) (sliceproof_zone_redundant) == 0 and count by (namespace) (count by (namespace, zone) (sliceproof_nodes_up)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of a zone would stop the cluster. See which nodes are down with sliceproof status.
      - alert: SliceproofLiveRequestsSlow
        expr: histogram_quantile(0.99, sum by (namespace, le) (rate(sliceproof_scheduler_request_seconds_bucket{class="live"}[5m]))) > 5 * max by (namespace) (sliceproof_scheduler_state{of="target_seconds"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over one live request in a hundred takes five times the target latency.
      - alert: SliceproofJobsStalled
        expr: max by (namespace) (sliceproof_scheduler_state{of="open_jobs"}) > 0 and sum by (namespace) (rate(sliceproof_scheduler_outcomes_total[5m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Jobs are open, and nothing has had an outcome for a quarter of an hour.
      - alert: SliceproofBackupIsOld
        expr: time() - max by (namespace) (sliceproof_backup_timestamp_seconds > 0) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: The last backup is over 26 hours old.
      - alert: SliceproofBackupIsBehind
        expr: min by (namespace) (sliceproof_backup_lag_seconds > 0) > 15 * 60
        labels: {severity: critical}
        annotations:
          summary: The locked backup is over 15 minutes behind. See the log of `backup --follow`.
      - alert: SliceproofBadSeal
        expr: increase(sliceproof_scheduler_bad_seals_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A sealer returned a seal that did not verify, and it was made again. The scheduler's log names it. Check its machine.
      - alert: SliceproofBusy
        expr: |
          sum by (namespace) (rate(sliceproof_gateway_submissions_total{answer="busy"}[5m]))
            > 0.05 * sum by (namespace) (rate(sliceproof_gateway_submissions_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of submissions are answered busy. Add provers, unless a tenant is over its own limit.
      - alert: SliceproofStorageUnavailable
        expr: |
          sum by (namespace) (rate(sliceproof_gateway_submissions_total{answer="unavailable"}[2m]))
            > 0.01 * sum by (namespace) (rate(sliceproof_gateway_submissions_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of submissions are answered 503. The storage can't commit, or a gateway's clock is wrong.
      - alert: SliceproofProverCheated
        expr: sum by (namespace) (increase(sliceproof_scheduler_incidents_total{what="cheated"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A prover sent false work, which was redone. The scheduler's log names it. Check its machine.
      - alert: SliceproofCertificateExpiring
        expr: sliceproof_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A certificate ends within 30 days. Run sliceproof keys replace, or renew the public one.
      - alert: SliceproofCertificateExpiring
        expr: sliceproof_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: A certificate ends within 7 days. Run sliceproof keys replace, or renew the public one.

  # These two see only what a gateway does. Watch the database's disks and standbys with its own tools.
  - name: sliceproof-external-storage
    rules:
      - alert: SliceproofDatabaseFailing
        expr: |
          sum without (result) (rate(sliceproof_database_commits_total{result="failed"}[2m]))
            > 0.1 * sum without (result) (rate(sliceproof_database_commits_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of a gateway's transactions fail. Its log says why.
      - alert: SliceproofBucketFailing
        expr: |
          sum without (result) (rate(sliceproof_bucket_calls_total{result="failed"}[2m]))
            > 0.1 * sum without (result) (rate(sliceproof_bucket_calls_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of a gateway's calls to the bucket fail. Its log says why.

  - name: sliceproof-built-in-stores
    rules:
      - alert: SliceproofStoreNotVoting
        expr: sliceproof_store_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A store does not vote, so redundancy is reduced. sliceproof status says what it waits for.
      - alert: SliceproofStoresHaveNoLeader
        expr: max by (namespace) (sliceproof_store_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The stores have no leader, so nothing is accepted. Start those that are down.
      - alert: SliceproofStoreFull
        expr: sliceproof_store_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A store has no room for new work. Grow its disk.
      - alert: SliceproofStoreFilling
        expr: predict_linear(sliceproof_store_disk_free_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A store's disk will be full within a week. Grow it.
      - alert: SliceproofArchiveDamaged
        expr: sliceproof_store_archive_sound == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: An archive has damage that no peer has repaired. Run sliceproof fsck, and restore the file that it names.
      - alert: SliceproofColdBucketFailing
        expr: sliceproof_store_cold_trouble == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Old results can't be read from the cold bucket, or moved there. Run sliceproof status, which says why.
      - alert: SliceproofArchiveBehind
        expr: sliceproof_store_archive_lag_segments > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A store's archive is not catching up. Look at its disk and its network.
