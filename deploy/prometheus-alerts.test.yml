# Each test lists all alerts that fire. Run them with scripts/test-alert-rules.
rule_files: [prometheus-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster at the default scrape interval
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_node_info{instance="a", row="0"}', values: 1x60}
      - {series: 'mergeledger_node_info{instance="b", row="1"}', values: 1x60}
      - {series: 'mergeledger_node_info{instance="c", row="2"}', values: 1x60}
      - {series: 'up{job="mergeledger", instance="a"}', values: 1x60}
      - {series: 'mergeledger_serving{instance="a"}', values: 1x60}
      - {series: 'mergeledger_duplicate_ids_total{instance="a"}', values: 0+0x60}
      - {series: 'mergeledger_disk_free_bytes{instance="a"}', values: 9000000000x60}
      - {series: 'mergeledger_archive_lag_seconds{instance="a"}', values: 11x60}
      - {series: 'mergeledger_archive_error{instance="a"}', values: 0+0x60}
      - {series: 'mergeledger_backup_error{instance="a"}', values: 0+0x60}
      - {series: 'mergeledger_restorable_time_seconds{instance="a"}', values: -15+60x60}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m30s
        exp_samples: []

  - name: a healthy cluster at the longest scrape interval
    interval: 2m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_archive_lag_seconds{instance="a"}', values: 11x60}
      - {series: 'mergeledger_restorable_time_seconds{instance="a"}', values: -15+120x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 31m45s
        exp_samples: []

  - name: a halt after the loss of a node
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x10 3000x10}
      - {series: 'mergeledger_watermark_block{instance="b"}', values: 0+300x10 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="MergeledgerHalted"}', value: 1}

  - name: a halt at a short scrape interval
    interval: 15s
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+75x40 3000x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m15s
        exp_samples:
          - {labels: '{alertname="MergeledgerHalted"}', value: 1}

  - name: no node answers
    interval: 1m
    input_series:
      - {series: 'up{job="mergeledger", instance="a"}', values: 0+0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MergeledgerHalted"}', value: 1}
          - {labels: '{alertname="MergeledgerNodeNotServing"}', value: 1}

  - name: one of three rows is down
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_node_info{instance="a", row="0"}', values: 1x60}
      - {series: 'mergeledger_node_info{instance="b", row="1"}', values: 1x60}
      - {series: 'mergeledger_node_info{instance="c", row="2"}', values: 1x60}
      - {series: 'up{job="mergeledger", instance="b"}', values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MergeledgerNoFailureTolerance"}', value: 1}
          - {labels: '{alertname="MergeledgerNodeNotServing"}', value: 1}

  - name: a duplicate ID before the first scrape, and then a restart
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_duplicate_ids_total{instance="a"}', values: 1 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="MergeledgerDuplicateId"}', value: 1}

  - name: replicas with different digests
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_digest_ties_total{instance="a"}', values: 0 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="MergeledgerDivergence"}', value: 1}

  - name: a dispute that has outlasted a restart, and a mismatch of decisions
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_disputed_replicas{instance="a"}', values: 1x20 0x40}
      - {series: 'mergeledger_decision_mismatches_total{instance="a"}', values: 0x40 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MergeledgerDivergence"}', value: 1}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="MergeledgerDivergence"}', value: 1}

  - name: an overloaded node
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_lag_blocks{instance="a"}', values: 9x60}
      - {series: 'mergeledger_overloaded_total{instance="a"}', values: 0+5x60}
      - {series: 'mergeledger_refused_total{instance="a", reason="contended"}', values: _x15 1x10}
      - {series: 'mergeledger_batch_latency_seconds_bucket{instance="a", le="1.0"}', values: 0+10x60}
      - {series: 'mergeledger_batch_latency_seconds_bucket{instance="a", le="+Inf"}', values: 0+10x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MergeledgerNodeLagging"}', value: 1}
          - {labels: '{alertname="MergeledgerOverloaded"}', value: 1}
          - {labels: '{alertname="MergeledgerContendedRefusals"}', value: 1}
          - {labels: '{alertname="MergeledgerHighLatency"}', value: 1}

  - name: a corrupt file on a filling disk
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_scrub_corruptions_total{instance="a"}', values: 0 1x60}
      - {series: 'mergeledger_disk_free_bytes{instance="a"}', values: 90000000000-100000000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MergeledgerCorruption"}', value: 1}
          - {labels: '{alertname="MergeledgerDiskFilling"}', value: 1}

  - name: an archive outage
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_archive_lag_seconds{instance="a"}', values: 10+60x60}
      - {series: 'mergeledger_archive_error{instance="a"}', values: 1x60}
      - {series: 'mergeledger_restorable_time_seconds{instance="a"}', values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MergeledgerArchiveLagging"}', value: 1}
          - {labels: '{alertname="MergeledgerArchiveError"}', value: 1}
          - {labels: '{alertname="MergeledgerBackupOutdated"}', value: 1}

  - name: an overdue verification of the archive
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_archive_verification_age_seconds{instance="a"}', values: 0+60x60}
      - {series: 'mergeledger_archive_max_verification_age_seconds{instance="a"}', values: 1200x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MergeledgerArchiveUnverified"}', value: 1}

  - name: failing checkpoint uploads
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x60}
      - {series: 'mergeledger_backup_error{instance="a"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MergeledgerBackupError"}', value: 1}

  - name: empty blocks complete while no node accepts payments of shard 1
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x20}
      - {series: 'mergeledger_shards{instance="a"}', values: 2x20}
      - {series: 'mergeledger_serving_shard{instance="a", shard="0"}', values: 1x15 stale}
      - {series: 'mergeledger_serving_shard{instance="a", shard="1"}', values: 1x10 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 13m, exp_samples: [{labels: '{alertname="MergeledgerHalted"}', value: 1}]}
      - {expr: *firing, eval_time: 19m, exp_samples: [{labels: '{alertname="MergeledgerHalted"}', value: 1}]}

  - name: three serving rows with a failed link, or beside two rows without a sample
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x20}
      - {series: 'mergeledger_node_info{instance="a", row="0"}', values: 1x20}
      - {series: 'mergeledger_node_info{instance="b", row="1"}', values: 1x20}
      - {series: 'mergeledger_node_info{instance="c", row="2"}', values: 1x20}
      - {series: 'mergeledger_serving{instance="a"}', values: 1x20}
      - {series: 'mergeledger_spare_peers{instance="a"}', values: 1x10 0+0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="MergeledgerNoFailureTolerance"}', value: 1}]}

  - name: a sealed or fenced cluster
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x5}
      - {series: 'mergeledger_ledger_ended{instance="a"}', values: 0 0 0 1 1 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 4m, exp_samples: [{labels: '{alertname="MergeledgerLedgerEnded"}', value: 1}]}

  - name: a certificate that expires within 30 days
    interval: 1m
    input_series:
      - {series: 'mergeledger_watermark_block{instance="a"}', values: 0+300x5}
      - {series: 'mergeledger_certificate_validity_seconds{instance="a"}', values: 2592150-60x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 4m, exp_samples: [{labels: '{alertname="MergeledgerCertificateExpiring"}', value: 1}]}
