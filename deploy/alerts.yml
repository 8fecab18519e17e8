# Example rules, for one cluster per job. Only the planner exports drover_cluster_*,
# and any node may be the planner, so scrape them all.
groups:
  - name: drover
    rules:
      - alert: DroverRangesUnavailable
        expr: max by (job) (drover_cluster_ranges_unavailable) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges have no leader or no majority, or commit nothing. `drover status` names the nodes at fault."
      - alert: DroverNoPlanner
        expr: max by (job) (drover_planner) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node is the planner, so nothing is repaired and the cluster's other alerts are blind."
      - alert: DroverAllNodesDown
        expr: max by (job) (up{job="drover"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers a scrape."
      - alert: DroverDiskFull
        expr: drover_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of room."
      - alert: DroverDiskStalled
        expr: drover_stalled == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped moving."
      - alert: DroverNodeDown
        expr: up{job="drover"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its replicas are replaced after dead-after."
      - alert: DroverUnderReplicated
        expr: max by (job) (drover_cluster_ranges_under_replicated) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} ranges have fewer than three voters that keep up. `drover moves` says why they are not repaired."
      - alert: DroverRangesCrowded
        expr: max by (job) (drover_cluster_ranges_crowded) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} ranges have too many voters in one zone, and its loss may take them down. Stop no zone until `drover wait` returns."
      - alert: DroverVotersMissing
        expr: max by (job, node, reason) (drover_cluster_voters_missing) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} voters on {{ $labels.node }} do not keep up ({{ $labels.reason }}). They are replaced after dead-after."
      - alert: DroverDamageFound
        expr: time() - drover_damage_last_timestamp_seconds < 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk. It heals by itself; if this recurs, drain it and replace the disk."
      - alert: DroverReplicasWaiting
        expr: drover_replicas_waiting > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have lost their data and have not yet got a copy."
      - alert: DroverMovesStuck
        expr: max by (job) (drover_cluster_moves_stuck) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} moves are stuck. `drover moves` says why."
      - alert: DroverBalancingLeftPaused
        expr: max by (job) (drover_cluster_moves_paused) == 1
        for: 12h
        labels: {severity: ticket}
        annotations:
          summary: "Balancing is still paused. `drover moves resume` goes on."
      - alert: DroverNodesNearlyFull
        expr: max by (job) (drover_cluster_nodes_nearly_full) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes take no more replicas. Add nodes or disk."
      - alert: DroverNodesSlow
        expr: max by (job) (drover_cluster_nodes_slow) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes answer their peers much later than the rest. `drover status` names them."
      - alert: DroverWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(drover_request_duration_seconds_bucket{kind="write"}[1m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Write p99 is {{ $value | humanizeDuration }}. If replicas are moving, try `drover moves pause`."
      - alert: DroverOverloaded
        expr: rate(drover_requests_unserved_total{reason="overloaded"}[1m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning requests away."
      - alert: DroverVersionsDiffer
        expr: count by (job) (count by (job, version) (drover_version_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "The nodes have run different versions for a day. `drover upgrade` lists them."
      - alert: DroverCertificateExpiring
        expr: drover_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in under three weeks. Renew it with `drover certs node`."
