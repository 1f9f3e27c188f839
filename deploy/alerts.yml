# Example Prometheus alerts. They assume that the nodes are scraped as the job "lanternhold".
groups:
  - name: lanternhold
    rules:
      - alert: LanternholdRefusingAnnounces
        expr: >
          sum(rate(lanternhold_tracker_requests_total{action="announce",outcome=~"unavailable|shed"}[2m]))
          / sum(rate(lanternhold_tracker_requests_total{action="announce"}[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations: {summary: 'More than 1% of announces get "try again".'}
      - alert: LanternholdFrontEndRefusing
        expr: rate(lanternhold_front_end_unanswered_total[2m]) / rate(lanternhold_front_end_requests_total[2m]) > 0.01
        for: 2m
        labels: {severity: page}
        annotations: {summary: 'Front-end node {{ $labels.instance }} tells more than 1% of requests to try again, since no node answers.'}

      - alert: LanternholdRefusalsSurge
        # Final refusals, as after a bad import or client list. A site always has some, so this compares with the last day.
        expr: >
          sum(rate(lanternhold_tracker_requests_total{action="announce",outcome=~"refused|malformed"}[10m]))
          > 3 * sum(rate(lanternhold_tracker_requests_total{action="announce",outcome=~"refused|malformed"}[1d]))
          + 0.05 * sum(rate(lanternhold_tracker_requests_total{action="announce"}[10m]))
        for: 5m
        labels: {severity: page}
        annotations: {summary: 'Far more announces than usual are refused for good. Check the last changes in the audit log.'}

      - alert: LanternholdConsumerStalled
        expr: time() - (max by (stream) (max_over_time(lanternhold_consumer_position_timestamp_seconds[7d])) > 0) > 600
        for: 5m
        labels: {severity: page}
        annotations: {summary: 'The site is over ten minutes behind on {{ $labels.stream }}. Check the bridge and its database.'}

      - alert: LanternholdBackupStale
        expr: time() - max(max_over_time(lanternhold_backup_finished_timestamp_seconds[2d])) > 26 * 3600 unless count(lanternhold_backup_lag_seconds < 60)
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: 'No backup has been taken for over a day.'}

      # It fires if a continuous backup has run in the last two days, and no node now knows it to be current.
      - alert: LanternholdBackupBehind
        expr: count(max_over_time(lanternhold_backup_lag_seconds[2d]) >= 0) unless count(lanternhold_backup_lag_seconds < 60)
        for: 2m
        labels: {severity: page}
        annotations: {summary: 'The continuous backup is over a minute behind. Check the follower and its folder or bucket.'}

      # With several followers, a sound one keeps the alert above quiet. A place that was given up fires this for up to two days.
      - alert: LanternholdBackupPlaceBehind
        expr: count by (place) (min_over_time(lanternhold_backup_place_lag_seconds[1d]) >= 0) unless count by (place) (lanternhold_backup_place_lag_seconds < 60)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: 'The continuous backup at {{ $labels.place }} is behind. Check its follower.'}

      - alert: LanternholdCertificateExpiring
        # A certificate of six days is renewed with a half or a third of its life left.
        expr: >-
          (lanternhold_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
          unless lanternhold_certificate_expiry_timestamp_seconds - time() > lanternhold_certificate_lifetime_seconds / 4
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: 'The {{ $labels.port }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. If it was renewed, the log says why that was refused.'}

      - alert: LanternholdShardWithoutLeader
        expr: min(lanternhold_cluster_leaderless_shards) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: 'A shard has no majority. "lanternhold cluster status" names the repair.'}

      - alert: LanternholdReplicaStopped
        expr: lanternhold_cluster_stopped_replicas > 0
        labels: {severity: page}
        annotations: {summary: 'A replica on {{ $labels.instance }} has stopped. "lanternhold cluster status" says why.'}

      - alert: LanternholdReplicasDiffer
        expr: max(lanternhold_cluster_differing_shards) > 0
        labels: {severity: page}
        annotations: {summary: 'The replicas of a shard hold different states. "lanternhold cluster status" names the node.'}

      - alert: LanternholdDiskFull
        # Writes fail only some time after the last free byte, since the log has room set aside.
        expr: lanternhold_cluster_disk_full == 1 or lanternhold_cluster_disk_free_bytes < 128 * 2^20
        labels: {severity: page}
        annotations: {summary: '{{ $labels.instance }} has a full disk. Once a write fails, it holds no current copy until it has room.'}

      - alert: LanternholdNodeSick
        expr: max by (node, symptom) (lanternhold_cluster_sick_node) == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: 'Node {{ $labels.node }} is slowed by {{ $labels.symptom }}, and leaves leading to any healthier node. "lanternhold cluster status" has the figures.'}

      - alert: LanternholdNodeRefused
        expr: max(lanternhold_cluster_refused_nodes) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: 'A duplicate of a node, an outdated one, or one from another founding or restore keeps connecting. "lanternhold cluster status" says from where.'}

      - alert: LanternholdPipelinePanics
        expr: increase(lanternhold_pipeline_panics_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: 'Scoring or delivery panics for some shard. The log of its leader has the stack.'}

      - alert: LanternholdStepKeepsFailing
        expr: max(lanternhold_pipeline_failing_steps) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: 'Scoring, delivery or housekeeping keeps failing for some shard. "lanternhold cluster status" names the step and the cause.'}

      - alert: LanternholdNodeDown
        expr: up{job="lanternhold"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: '{{ $labels.instance }} does not answer.'}

      - alert: LanternholdCannotLoseAnotherNode
        expr: max(lanternhold_cluster_fully_replicated) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: Some shard is short of a replica.}

      - alert: LanternholdCannotLoseAZone
        expr: max(lanternhold_cluster_can_lose_a_zone) == 0 and max(lanternhold_cluster_zones) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: 'The loss of one zone would stop a shard. "lanternhold cluster status" says why.'}

      - alert: LanternholdSlowAnnounces
        expr: histogram_quantile(0.99, sum by (le) (rate(lanternhold_announce_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: The 99th percentile of acknowledgements is over 50 ms.}

      - alert: LanternholdFinalizationLate
        expr: max(lanternhold_finalization_lag_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: Windows are due and not being finalized.}

      - alert: LanternholdMemoryFull
        expr: lanternhold_memory_admission > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: '{{ $labels.instance }} is near its memory budget, so new peers are told to try again.'}

      - alert: LanternholdMemoryFilling
        expr: lanternhold_memory_needed_bytes / (lanternhold_memory_budget_bytes > 0) > 0.6
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} needs over 60% of its memory budget, and refuses new peers from 70%.'}

      - alert: LanternholdDiskFilling
        expr: lanternhold_cluster_disk_free_bytes < 10 * 2^30
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} has under 10 GiB left, and stores nothing when it has none.'}

      - alert: LanternholdDamagedDisk
        # The last term catches damage that was found at a start and mended before the first scrape.
        expr: >-
          lanternhold_cluster_damaged_data_kept == 1
          or increase(lanternhold_cluster_damaged_stores_total[1h]) > 0
          or (lanternhold_cluster_damaged_stores_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} found damaged data and is rebuilding from the others.'}

      - alert: LanternholdScrubOverdue
        expr: time() - lanternhold_cluster_scrub_finished_timestamp_seconds > 7 * 86400
        for: 3d
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} has not checked all its history for ten days.'}

      - alert: LanternholdPeersAtProxyAddress
        expr: sum(rate(lanternhold_announces_misaddressed_total[1h])) > 0.1 * sum(rate(lanternhold_tracker_requests_total{action="announce"}[1h]))
        labels: {severity: ticket}
        annotations: {summary: 'Many peers seem to be listed at the address of a proxy. The log says why.'}

      - alert: LanternholdConvictionsPaused
        expr: max(lanternhold_convictions_paused) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: 'Convictions are paused, by staff or by a spike.'}

      - alert: LanternholdMemberNeedsPasskey
        expr: max(lanternhold_members_needing_passkey) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: 'A member needs a new passkey, and earns nothing meanwhile. See lanternhold cases --referred.'}

      - alert: LanternholdTooFewWitnesses
        expr: max(lanternhold_witness_machines_live) < 3
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: 'Fewer than three witness machines are live, so nobody can be convicted.'}

      - alert: LanternholdWitnessReachesNobody
        expr: max(lanternhold_witness_machines_reaching_nobody) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: 'A witness machine takes tasks and reaches nobody. "lanternhold witness-machine list" names it.'}

      - alert: LanternholdWitnessUnwell
        expr: max(lanternhold_witness_machines_unwell) > 0
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: 'A witness machine is silent or has a problem. "lanternhold witness-machine list" says which, and what to do.'}

      - alert: LanternholdWebhookFailing
        expr: min(lanternhold_webhooks_failing) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: 'A webhook keeps failing. "lanternhold webhook list" says why.'}

      - alert: LanternholdTokenExpiring
        expr: min(lanternhold_token_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: 'A site token expires within a week. "lanternhold access tokens" names it.'}

      - alert: LanternholdNoActiveBridge
        expr: count(up{job="lanternhold-bridge"}) unless count(lanternhold_bridge_active == 1 and lanternhold_bridge_database_up == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No bridge is keeping the site's tables current."}

      - alert: LanternholdSiteMakesNoCalls
        expr: max(lanternhold_bridge_uncalled_rows) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The site's rows change, and it makes no calls to its bridge."}

      - alert: LanternholdTorrentsWithoutFiles
        expr: max(lanternhold_torrents_without_files) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: '{{ $value }} torrents lack their file, so no witness can audit their members.'}

      - alert: LanternholdBridgeWaits
        expr: max(lanternhold_bridge_approvals_waiting + lanternhold_bridge_refused_rows) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The bridge waits for an approval, or the site's database refuses some of its rows."}
