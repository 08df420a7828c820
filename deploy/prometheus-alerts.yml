# Prometheus rules for one cluster. They expect a scrape job named "mergeledger" that lists every
# node's HTTP address, with `scheme: https` and the cluster's authority.pem as `tls_config.ca_file`.
# The scrape interval may be up to 2 minutes.
groups:
  - name: mergeledger
    rules:
      # How many more rows may fail. A lower bound for nodes: failures in different rows are
      # harmless while they share no shard, and `mergeledger status` gives the exact figure.
      - record: mergeledger:tolerable_scraped_row_failures
        expr: |
          floor((count(count by (row) (last_over_time(mergeledger_node_info[1d]))) - 1) / 2)
          - (
            count(count by (row) (
              last_over_time(mergeledger_node_info[1d])
              and on (instance) (up{job="mergeledger"} == 0 or mergeledger_serving == 0)
            ))
            or vector(0)
          )

      # The nodes' own view adds failed links, and rows that have no recent sample.
      - record: mergeledger:tolerable_row_failures
        expr: |
          min(
            mergeledger:tolerable_scraped_row_failures
            or (mergeledger_spare_peers and on (instance) mergeledger_serving == 1)
          )

      # Compares each reachable node's last two samples, because a short range may hold only one.
      # Empty blocks complete while no node accepts a shard's operations. Nodes before 0.4.0 list no shards.
      - alert: MergeledgerHalted
        expr: |
          max(idelta(mergeledger_watermark_block[5m]) and mergeledger_watermark_block) <= 0
          or absent(mergeledger_watermark_block)
          or (count(count by (shard) (mergeledger_serving_shard)) or vector(0)) < max(mergeledger_shards)
            and count(mergeledger_shards) == count(mergeledger_watermark_block)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: For a minute, no block became durable, or no node accepted payments of some shard. `mergeledger status` names the cause.

      # The range keeps the alert firing after a restart has reset the counter.
      - alert: MergeledgerDuplicateId
        expr: max_over_time(mergeledger_duplicate_ids_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found an ID with two outcomes. `mergeledger audit --from-block 1` lists all."

      - alert: MergeledgerDivergence
        expr: >-
          max_over_time(mergeledger_digest_ties_total[1d]) > 0
          or max_over_time(mergeledger_decision_mismatches_total[1d]) > 0
          or mergeledger_disputed_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw replicas with different results. If no node stopped, `mergeledger audit` names them."

      - alert: MergeledgerNoFailureTolerance
        expr: mergeledger:tolerable_row_failures < 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One more node failure may halt the ledger.

      - alert: MergeledgerNodeNotServing
        expr: up{job="mergeledger"} == 0 or mergeledger_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or still recovering."

      - alert: MergeledgerNodeLagging
        expr: mergeledger_lag_blocks > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind."

      - alert: MergeledgerHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(mergeledger_batch_latency_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency inside the cluster is above 500 ms.

      - alert: MergeledgerOverloaded
        expr: rate(mergeledger_overloaded_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects requests. Check its disk, or add nodes."

      - alert: MergeledgerContendedRefusals
        expr: sum(mergeledger_refused_total{reason="contended"} unless mergeledger_refused_total{reason="contended"} offset 10m) > 0 or sum(increase(mergeledger_refused_total{reason="contended"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Payments reached the maximum deferral age and were refused.

      - alert: MergeledgerCorruption
        expr: mergeledger_corrupt_replicas > 0 or increase(mergeledger_scrub_corruptions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The scrub found a corrupt file on {{ $labels.instance }}. Its log names the file."

      - alert: MergeledgerDiskFilling
        expr: predict_linear(mergeledger_disk_free_bytes[1h], 24 * 3600) < 0 or mergeledger_disk_free_bytes < 5e9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 5 GB of disk space, or will have none in a day."

      - alert: MergeledgerArchiveLagging
        expr: max(mergeledger_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive is {{ $value }} s behind. Newer payments have no backup, and stay on the nodes' disks."

      - alert: MergeledgerArchiveError
        expr: mergeledger_archive_error > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, or found a bad object. `mergeledger status` names it."

      - alert: MergeledgerArchiveUnverified
        expr: mergeledger_archive_verification_age_seconds > mergeledger_archive_max_verification_age_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Archive objects of the shards of {{ $labels.instance }} were last read {{ $value | humanizeDuration }} ago, so a restore may find them corrupt."

      - alert: MergeledgerCertificateExpiring
        expr: mergeledger_certificate_validity_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}; run `mergeledger certificate renew`."

      - alert: MergeledgerBackupError
        expr: mergeledger_backup_error > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot extend the backup, or found it incomplete. `mergeledger status` shows why."

      - alert: MergeledgerBackupOutdated
        expr: time() - max(mergeledger_restorable_time_seconds) > 120 and on() count(mergeledger_archive_lag_seconds) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The newest restorable block is over two minutes old. `mergeledger status` shows why."

      - alert: MergeledgerLedgerEnded
        expr: max(mergeledger_ledger_ended) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cluster never commits again: its ledger is sealed, or another copy has newer blocks. `mergeledger status` says which."
