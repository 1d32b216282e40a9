# Example alerts. They assume that one scrape job, named ridethrough, covers all nodes.
# Every gateway reports the state of every job, so the rules aggregate over gateways.
groups:
  - name: ridethrough
    rules:
      - alert: RidethroughNodeDown
        expr: up{job="ridethrough"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: RidethroughBrokerBehind
        expr: ridethrough_broker_ready == 0 or ridethrough_broker_under_replicated_entries > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks records, so the log may not survive the loss of another broker"

      - alert: RidethroughFaultToleranceReduced
        expr: max(ridethrough_broker_tolerated_rack_losses) < max(ridethrough_broker_fault_tolerance)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log survives the loss of fewer racks than its fault tolerance"

      - alert: RidethroughBrokerDiskCorrupt
        expr: increase(ridethrough_broker_corrupt_input_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt records; check its disk"

      - alert: RidethroughResultUnavailable
        expr: min by (job_name, query) (ridethrough_query_latest_unavailable) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The newest window of {{ $labels.job_name }}/{{ $labels.query }} has no usable result"

      # A backfill is behind the clock by design: restrict this rule to your live jobs.
      - alert: RidethroughWatermarkBehind
        expr: time() - max by (job_name) (ridethrough_job_watermark_timestamp_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Windows of {{ $labels.job_name }} are not closing; `job status` names the producer that holds them"

      - alert: RidethroughInputMissing
        expr: max by (job_name) (ridethrough_job_missing_input_ranges) > 0
        labels: {severity: critical}
        annotations:
          summary: "Acknowledged records of {{ $labels.job_name }} are on no replica; `job status` names their event times"

      # A timestamp, unlike increase(), also covers rejections before a job's first scrape.
      - alert: RidethroughRecordsRejected
        expr: time() - max by (job_name, reason) (ridethrough_job_last_rejection_timestamp_seconds) < 300
        labels: {severity: warning}
        annotations:
          summary: "Results of {{ $labels.job_name }} omit records that were rejected as {{ $labels.reason }}"

      - alert: RidethroughJobAtLimit
        expr: time() - max by (job_name) (ridethrough_job_last_refusal_timestamp_seconds) < 90
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} refuses input; `job status` names the limit"

      - alert: RidethroughSourceFailing
        expr: max by (job_name) (ridethrough_job_source_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} cannot read its Kafka source; `job status` names the cause"

      - alert: RidethroughSinkFailing
        expr: max by (job_name) (ridethrough_job_sink_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} cannot write its Kafka sink; `job status` names the cause"

      # The loss is permanent, so this alert fires until the job is deleted.
      - alert: RidethroughSourceGap
        expr: max by (job_name) (ridethrough_job_source_gap) == 1
        labels: {severity: warning}
        annotations:
          summary: "The Kafka source of {{ $labels.job_name }} has lost messages; `job status` names the offsets"

      - alert: RidethroughSourceLagging
        expr: >-
          max by (job_name) (ridethrough_job_source_lag_seconds) > 30
          and max by (job_name) (ridethrough_job_source_lag_messages) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} is behind its Kafka source"

      - alert: RidethroughSourcePartitionHolding
        expr: time() - max by (job_name, partition) (ridethrough_job_source_holding_since_timestamp_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Source partition {{ $labels.partition }} holds the windows of {{ $labels.job_name }} open"

      - alert: RidethroughResultsNotExact
        expr: min by (job_name, query) (ridethrough_query_inexact_windows) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }}/{{ $labels.query }} has had inexact windows for 5 minutes"

      - alert: RidethroughPartitionsUnprotected
        expr: min by (job_name) (ridethrough_job_unprotected_partitions) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} has partitions without a standby"

      - alert: RidethroughWorkerSaturated
        expr: rate(ridethrough_worker_busy_seconds_total[5m]) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little idle time to take over from a failed rack"

      - alert: RidethroughIngestRefused
        expr: sum(rate(ridethrough_ingest_refused_requests_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Gateways are refusing batches, because of overload or a full log

      - alert: RidethroughFalseFailovers
        expr: max(increase(ridethrough_cluster_false_suspicions_total[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: Running nodes are being evicted; look for CPU starvation, long pauses or packet loss
