# Tests of the alert rules, for `promtool test rules`. In each, the cluster "bad" has the fault, and
# the cluster "good" comes close to it.
rule_files: [chart/files/alerts.yaml]
evaluation_interval: 1m

tests:
  - name: SliceproofResultWithheld
    interval: 1m
    input_series:
      - {series: 'sliceproof_gateway_withheld_total{namespace="bad"}', values: 0 0 1x30}
      - {series: 'sliceproof_gateway_withheld_total{namespace="good"}', values: 3x30}
    promql_expr_test:
      - expr: &resultWithheld count by (namespace, severity) (ALERTS{alertname="SliceproofResultWithheld",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *resultWithheld
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]
      - expr: *resultWithheld
        eval_time: 20m
        exp_samples: []

  - name: SliceproofRequestsFailed
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_outcomes_total{status="failed",namespace="bad"}', values: 0 0 1x9}
      - {series: 'sliceproof_scheduler_outcomes_total{status="failed",namespace="good"}', values: 0x9}
      - {series: 'sliceproof_scheduler_outcomes_total{status="done",namespace="good"}', values: 0+50x9}
    promql_expr_test:
      - expr: &requestsFailed count by (namespace, severity) (ALERTS{alertname="SliceproofRequestsFailed",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *requestsFailed
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofRequestsLate
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="oldest_seconds",namespace="bad"}', values: 5 91}
      - {series: 'sliceproof_scheduler_state{of="oldest_seconds",namespace="good"}', values: 5 91}
      - {series: 'sliceproof_scheduler_state{of="deadline_seconds",namespace="bad"}', values: 90 90}
      - {series: 'sliceproof_scheduler_state{of="deadline_seconds",namespace="good"}', values: 120 120}
    promql_expr_test:
      - expr: &requestsLate count by (namespace, severity) (ALERTS{alertname="SliceproofRequestsLate",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *requestsLate
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofSchedulerRelisted
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_relistings_total{namespace="bad"}', values: 0 0 1}
      - {series: 'sliceproof_scheduler_relistings_total{namespace="good"}', values: 1 1 0}
    promql_expr_test:
      - expr: &schedulerRelisted count by (namespace, severity) (ALERTS{alertname="SliceproofSchedulerRelisted",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *schedulerRelisted
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="sliceproof",namespace="bad"}', values: 0x9}
      - {series: 'up{job="sliceproof",namespace="good"}', values: 0 0 0 1x6}
      - {series: 'up{job="other",namespace="good"}', values: 0x9}
    promql_expr_test:
      - expr: &nodeDown count by (namespace, severity) (ALERTS{alertname="SliceproofNodeDown",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *nodeDown
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofNotScraped
    interval: 1m
    input_series:
      - {series: 'up{job="sliceproof"}', values: 1x9 stale}
      - {series: 'up{job="other"}', values: 1x20}
    promql_expr_test:
      - expr: &notScraped count by (severity) (ALERTS{alertname="SliceproofNotScraped",alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: *notScraped
        eval_time: 15m
        exp_samples: [{labels: '{severity="critical"}', value: 1}]

  - name: SliceproofNoGateway
    interval: 1m
    input_series:
      - {series: 'up{job="sliceproof",namespace="bad"}', values: 1x9}
      - {series: 'up{job="sliceproof",namespace="refusing"}', values: 1x9}
      - {series: 'up{job="sliceproof",namespace="good"}', values: 1x9}
      - {series: 'sliceproof_gateway_serving{namespace="bad"}', values: 1 stale}
      - {series: 'sliceproof_gateway_serving{namespace="refusing"}', values: 1 0x8}
      - {series: 'sliceproof_gateway_serving{namespace="good"}', values: 1 stale 1 1 0 1x4}
    promql_expr_test:
      - expr: &noGateway count by (namespace, severity) (ALERTS{alertname="SliceproofNoGateway",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *noGateway
        eval_time: 4m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}, {labels: '{namespace="refusing",severity="critical"}', value: 1}]
      - expr: count by (namespace, severity) (ALERTS{alertname="SliceproofGatewayRefusesAll",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{namespace="refusing",severity="critical"}', value: 1}]

  - name: SliceproofNoScheduler
    interval: 1m
    input_series:
      - {series: 'up{job="sliceproof",namespace="bad"}', values: 1x9}
      - {series: 'up{job="sliceproof",namespace="good"}', values: 1x9}
      - {series: 'sliceproof_scheduler_state{of="provers",namespace="bad"}', values: 4 stale}
      - {series: 'sliceproof_scheduler_state{of="provers",namespace="good"}', values: 4 stale 4x7}
    promql_expr_test:
      - expr: &noScheduler count by (namespace, severity) (ALERTS{alertname="SliceproofNoScheduler",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *noScheduler
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofNoProvers
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="provers",namespace="bad"}', values: 2x9}
      - {series: 'sliceproof_scheduler_state{of="provers",namespace="good"}', values: 2x9}
      - {series: 'sliceproof_scheduler_state{of="suspended_provers",namespace="bad"}', values: 2x9}
      - {series: 'sliceproof_scheduler_state{of="suspended_provers",namespace="good"}', values: 1x9}
    promql_expr_test:
      - expr: &noProvers count by (namespace, severity) (ALERTS{alertname="SliceproofNoProvers",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *noProvers
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofNoSealers
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="sealers",namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_scheduler_state{of="sealers",namespace="good"}', values: 0 1x8}
    promql_expr_test:
      - expr: &noSealers count by (namespace, severity) (ALERTS{alertname="SliceproofNoSealers",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *noSealers
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofProversMissing
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="missing_provers",namespace="bad"}', values: 4x9}
      - {series: 'sliceproof_scheduler_state{of="missing_provers",namespace="good"}', values: 4 0x8}
    promql_expr_test:
      - expr: &proversMissing count by (namespace, severity) (ALERTS{alertname="SliceproofProversMissing",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *proversMissing
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofRoleIsShort
    interval: 1m
    input_series:
      - {series: 'sliceproof_nodes_wanted{role="sealer",namespace="bad"}', values: 1.5x20}
      - {series: 'sliceproof_nodes_wanted{role="gateway",namespace="bad"}', values: 1.5x20}
      - {series: 'sliceproof_nodes_up{role="sealer",zone="a",instance="1",namespace="bad"}', values: 1x20}
      - {series: 'sliceproof_nodes_up{role="sealer",zone="a",instance="2",namespace="bad"}', values: 1x20}
      - {series: 'sliceproof_nodes_up{role="gateway",zone="a",namespace="bad"}', values: 2x20}
    promql_expr_test:
      - expr: &roleIsShort count by (namespace, role, severity) (ALERTS{alertname="SliceproofRoleIsShort",alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: *roleIsShort
        eval_time: 15m
        exp_samples: [{labels: '{namespace="bad",role="sealer",severity="warning"}', value: 1}]

  - name: SliceproofNoZoneToSpare
    interval: 1m
    input_series:
      - {series: 'sliceproof_zone_redundant{namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_zone_redundant{namespace="good"}', values: 0x9}
      - {series: 'sliceproof_nodes_up{zone="a",namespace="bad"}', values: 1x9}
      - {series: 'sliceproof_nodes_up{zone="b",namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_nodes_up{namespace="good"}', values: 1x9}
    promql_expr_test:
      - expr: &noZoneToSpare count by (namespace, severity) (ALERTS{alertname="SliceproofNoZoneToSpare",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *noZoneToSpare
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofLiveRequestsSlow
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="target_seconds",namespace="bad"}', values: 1x20}
      - {series: 'sliceproof_scheduler_state{of="target_seconds",namespace="good"}', values: 30x20}
      - {series: 'sliceproof_scheduler_request_seconds_bucket{class="live",le="30",namespace="bad"}', values: 0+10x20}
      - {series: 'sliceproof_scheduler_request_seconds_bucket{class="live",le="+Inf",namespace="bad"}', values: 0+10x20}
      - {series: 'sliceproof_scheduler_request_seconds_bucket{class="live",le="30",namespace="good"}', values: 0+10x20}
      - {series: 'sliceproof_scheduler_request_seconds_bucket{class="live",le="+Inf",namespace="good"}', values: 0+10x20}
    promql_expr_test:
      - expr: &liveRequestsSlow count by (namespace, severity) (ALERTS{alertname="SliceproofLiveRequestsSlow",alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *liveRequestsSlow
        eval_time: 12m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofJobsStalled
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_state{of="open_jobs",namespace="bad"}', values: 1x20}
      - {series: 'sliceproof_scheduler_state{of="open_jobs",namespace="good"}', values: 1x20}
      - {series: 'sliceproof_scheduler_outcomes_total{namespace="bad"}', values: 5x20}
      - {series: 'sliceproof_scheduler_outcomes_total{namespace="good"}', values: 0+1x20}
    promql_expr_test:
      - expr: &jobsStalled count by (namespace, severity) (ALERTS{alertname="SliceproofJobsStalled",alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *jobsStalled
        eval_time: 12m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofBackupIsBehind
    interval: 1m
    input_series:
      - {series: 'sliceproof_backup_lag_seconds{namespace="bad"}', values: 30+60x20}
      - {series: 'sliceproof_backup_lag_seconds{namespace="good"}', values: 30x20}
      - {series: 'sliceproof_backup_lag_seconds{namespace="never"}', values: 0x20}
    promql_expr_test:
      - expr: &backupIsBehind count by (namespace, severity) (ALERTS{alertname="SliceproofBackupIsBehind",alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: *backupIsBehind
        eval_time: 16m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofBackupIsOld
    interval: 5m
    input_series:
      - {series: 'sliceproof_backup_timestamp_seconds{namespace="bad"}', values: 1x400}
      - {series: 'sliceproof_backup_timestamp_seconds{namespace="good"}', values: 0x400}
    promql_expr_test:
      - expr: &backupIsOld count by (namespace, severity) (ALERTS{alertname="SliceproofBackupIsOld",alertstate="firing"})
        eval_time: 25h
        exp_samples: []
      - expr: *backupIsOld
        eval_time: 27h
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofBadSeal
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_bad_seals_total{namespace="bad"}', values: 0 0 1}
      - {series: 'sliceproof_scheduler_bad_seals_total{namespace="good"}', values: 1 1 0}
    promql_expr_test:
      - expr: &badSeal count by (namespace, severity) (ALERTS{alertname="SliceproofBadSeal",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *badSeal
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofBusy
    interval: 1m
    input_series:
      - {series: 'sliceproof_gateway_submissions_total{answer="busy",namespace="bad"}', values: 0+60x20}
      - {series: 'sliceproof_gateway_submissions_total{answer="busy",namespace="good"}', values: 0+40x20}
      - {series: 'sliceproof_gateway_submissions_total{answer="accepted",namespace="bad"}', values: 0+940x20}
      - {series: 'sliceproof_gateway_submissions_total{answer="accepted",namespace="good"}', values: 0+960x20}
    promql_expr_test:
      - expr: &busy count by (namespace, severity) (ALERTS{alertname="SliceproofBusy",alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *busy
        eval_time: 12m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofStorageUnavailable
    interval: 1m
    input_series:
      - {series: 'sliceproof_gateway_submissions_total{answer="unavailable",namespace="bad"}', values: 0+20x9}
      - {series: 'sliceproof_gateway_submissions_total{answer="unavailable",namespace="good"}', values: 0 0 500x7}
      - {series: 'sliceproof_gateway_submissions_total{answer="accepted",namespace="bad"}', values: 0+980x9}
      - {series: 'sliceproof_gateway_submissions_total{answer="accepted",namespace="good"}', values: 0+980x9}
    promql_expr_test:
      - expr: &storageUnavailable count by (namespace, severity) (ALERTS{alertname="SliceproofStorageUnavailable",alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: *storageUnavailable
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofProverCheated
    interval: 1m
    input_series:
      - {series: 'sliceproof_scheduler_incidents_total{what="cheated",namespace="bad"}', values: 0 0 1}
      - {series: 'sliceproof_scheduler_incidents_total{what="cheated",namespace="good"}', values: 0 0 0}
      - {series: 'sliceproof_scheduler_incidents_total{what="straggled",namespace="good"}', values: 0 5 9}
    promql_expr_test:
      - expr: &proverCheated count by (namespace, severity) (ALERTS{alertname="SliceproofProverCheated",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *proverCheated
        eval_time: 2m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'sliceproof_certificate_expiry_timestamp_seconds{namespace="bad"}', values: 606600x60}
      - {series: 'sliceproof_certificate_expiry_timestamp_seconds{namespace="good"}', values: 2678400x60}
    promql_expr_test:
      - expr: &certificateExpiring count by (namespace, severity) (ALERTS{alertname="SliceproofCertificateExpiring",alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *certificateExpiring
        eval_time: 10m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]
      - expr: *certificateExpiring
        eval_time: 45m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}, {labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofDatabaseFailing
    interval: 1m
    input_series:
      - {series: 'sliceproof_database_commits_total{result="failed",namespace="bad"}', values: 0+20x9}
      - {series: 'sliceproof_database_commits_total{result="failed",namespace="good"}', values: 0+5x9}
      - {series: 'sliceproof_database_commits_total{result="ok",namespace="bad"}', values: 0+80x9}
      - {series: 'sliceproof_database_commits_total{result="ok",namespace="good"}', values: 0+95x9}
    promql_expr_test:
      - expr: &databaseFailing count by (namespace, severity) (ALERTS{alertname="SliceproofDatabaseFailing",alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: *databaseFailing
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofBucketFailing
    interval: 1m
    input_series:
      - {series: 'sliceproof_bucket_calls_total{result="failed",namespace="bad"}', values: 0+20x9}
      - {series: 'sliceproof_bucket_calls_total{result="failed",namespace="good"}', values: 0+5x9}
      - {series: 'sliceproof_bucket_calls_total{result="ok",namespace="bad"}', values: 0+80x9}
      - {series: 'sliceproof_bucket_calls_total{result="ok",namespace="good"}', values: 0+95x9}
    promql_expr_test:
      - expr: &bucketFailing count by (namespace, severity) (ALERTS{alertname="SliceproofBucketFailing",alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: *bucketFailing
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofStoreNotVoting
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_voting{namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_store_voting{namespace="good"}', values: 0 0 0 1x6}
    promql_expr_test:
      - expr: &storeNotVoting count by (namespace, severity) (ALERTS{alertname="SliceproofStoreNotVoting",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *storeNotVoting
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofStoresHaveNoLeader
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_has_leader{instance="a",namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_store_has_leader{instance="a",namespace="good"}', values: 0x9}
      - {series: 'sliceproof_store_has_leader{instance="b",namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_store_has_leader{instance="b",namespace="good"}', values: 1x9}
    promql_expr_test:
      - expr: &storesHaveNoLeader count by (namespace, severity) (ALERTS{alertname="SliceproofStoresHaveNoLeader",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *storesHaveNoLeader
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofStoreFull
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_full{namespace="bad"}', values: 1x9}
      - {series: 'sliceproof_store_full{namespace="good"}', values: 1 0x8}
    promql_expr_test:
      - expr: &storeFull count by (namespace, severity) (ALERTS{alertname="SliceproofStoreFull",alertstate="firing"})
        eval_time: 0m
        exp_samples: []
      - expr: *storeFull
        eval_time: 1m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofStoreFilling
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_disk_free_bytes{namespace="bad"}', values: 9000-1x90}
      - {series: 'sliceproof_store_disk_free_bytes{namespace="good"}', values: 11000-1x90}
    promql_expr_test:
      - expr: &storeFilling count by (namespace, severity) (ALERTS{alertname="SliceproofStoreFilling",alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: *storeFilling
        eval_time: 70m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofArchiveDamaged
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_archive_sound{namespace="bad"}', values: 0x9}
      - {series: 'sliceproof_store_archive_sound{namespace="good"}', values: 0 0 1x7}
    promql_expr_test:
      - expr: &archiveDamaged count by (namespace, severity) (ALERTS{alertname="SliceproofArchiveDamaged",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *archiveDamaged
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="critical"}', value: 1}]

  - name: SliceproofColdBucketFailing
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_cold_trouble{namespace="bad"}', values: 1x9}
      - {series: 'sliceproof_store_cold_trouble{namespace="good"}', values: 1 1 0x7}
    promql_expr_test:
      - expr: &coldBucketFailing count by (namespace, severity) (ALERTS{alertname="SliceproofColdBucketFailing",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *coldBucketFailing
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]

  - name: SliceproofArchiveBehind
    interval: 1m
    input_series:
      - {series: 'sliceproof_store_archive_lag_segments{namespace="bad"}', values: 3x9}
      - {series: 'sliceproof_store_archive_lag_segments{namespace="good"}', values: 2x9}
    promql_expr_test:
      - expr: &archiveBehind count by (namespace, severity) (ALERTS{alertname="SliceproofArchiveBehind",alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *archiveBehind
        eval_time: 5m
        exp_samples: [{labels: '{namespace="bad",severity="warning"}', value: 1}]
