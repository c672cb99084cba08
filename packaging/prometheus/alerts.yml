# Alerts for one Neap cluster, scraped as the job "neap". docs/runbook.md has an entry for each.
# Those about databases are summed over the fleet, so that a power loss sends one page and not 1,200.
groups:
  - name: neap
    rules:
      # These work out what `neap status` does: see src/insight/pool.cc.
      - record: neap:pool_booked:bytes_per_second
        # The hosts' books, unless a restart has left them short of the workers'.
        expr: >
          (sum by (kind) (neap_worker_pool_load_bytes_per_second)
           and on () sum(neap_worker_pool_load_bytes_per_second) > 1.02 * sum(neap_host_pool_load_bytes_per_second))
          or sum by (kind) (neap_host_pool_load_bytes_per_second)

      - record: neap:pool_spared:bytes_per_second
        expr: max(sum by (__name__) ({__name__=~"neap_(host|worker)_spared_load_bytes_per_second"})) or vector(0)

      - record: neap:pool_periodic_floor:bytes_per_second
        expr: sum(neap_host_rewrite_load_bytes_per_second) - neap:pool_spared:bytes_per_second

      - record: neap:pool_load:bytes_per_second
        # Periodic rewrites count for no less than they are about to need.
        expr: >
          neap:pool_booked:bytes_per_second{kind="erasures"}
          or neap:pool_booked:bytes_per_second{kind!~"periodic|erasures"}
             / scalar(max({__name__=~"neap_(host|worker)_pool_load_seen_ratio"}) or vector(1))
          or neap:pool_booked:bytes_per_second{kind="periodic"} > scalar(neap:pool_periodic_floor:bytes_per_second)
          or label_replace(neap:pool_periodic_floor:bytes_per_second, "kind", "periodic", "", "")

      - record: neap:worker_capacity:bytes_per_second
        # On average over any office hours. One that has yet to measure itself is taken to be like the others.
        expr: avg(neap_worker_capacity_bytes_per_second) / (max(neap_host_pool_crowding_ratio) or vector(1))

      - record: neap:pool_fullness:ratio
        expr: >
          sum(neap:pool_load:bytes_per_second)
          / (neap:worker_capacity:bytes_per_second * count(neap_worker_slots))

      - record: neap:pool_workers:steady
        expr: ceil(1.2 * sum(neap:pool_load:bytes_per_second) / neap:worker_capacity:bytes_per_second)

      - record: neap:pool_workers:catch_up
        expr: >
          ceil(
            (1.8 * (max(sum(neap_host_rewrite_load_bytes_per_second) or neap:pool_load:bytes_per_second{kind="periodic"})
                    + 1.5 * clamp_min(sum(neap:pool_load:bytes_per_second{kind="periodic"})
                                      - sum(neap_host_rewrite_load_bytes_per_second) - neap:pool_spared:bytes_per_second, 0))
             + (sum(neap:pool_load:bytes_per_second{kind!="periodic"}) or vector(0)))
            / neap:worker_capacity:bytes_per_second)
          > neap:pool_workers:steady or neap:pool_workers:steady

      # For an autoscaler. It is negative when there are workers to spare.
      - record: neap:pool_workers:to_add
        expr: >
          ((neap:pool_workers:catch_up and on () sum(neap_host_catch_up_bytes + neap_host_late_databases) > 0)
           or neap:pool_workers:steady) - count(neap_worker_slots)

      - alert: NeapNodesDown
        expr: count(up{job="neap"} == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes do not answer."}

      - alert: NeapFleetDown
        expr: absent(neap_host_replicas) or avg(up{job="neap"}) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Most nodes, or all hosts, do not answer."}

      - alert: NeapDatabasesUnreachable
        expr: max(neap_host_unreachable_databases) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} databases are down, because none of their hosts answers."}

      - alert: NeapReplicasWaiting
        expr: sum(neap_host_waiting_replicas) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} replicas have no serving primary."}

      - alert: NeapDatabasesDegraded
        expr: sum(neap_host_degraded_databases) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} databases are short of a copy."}

      - alert: NeapWritesSlowed
        expr: sum(neap_host_slowed_databases) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} databases have their writes held back."}

      - alert: NeapPurgeLate
        expr: sum(neap_host_late_databases) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} databases are missing their purge deadlines."}

      - alert: NeapArchiveBehind
        expr: sum(neap_host_archive_behind_databases) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} databases have changes that are not archived."}

      - alert: NeapArchiveLate
        expr: sum(neap_host_archive_late_databases) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} databases have deleted data overdue in the archive."}

      - alert: NeapArchiveFailing
        expr: sum(neap_host_archive_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts keep failing to use the archive."}

      - alert: NeapPoolDown
        expr: absent(neap_worker_slots)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No worker answers."}

      - alert: NeapPoolTooSmall
        expr: neap:pool_fullness:ratio and neap:pool_workers:catch_up > count(neap_worker_slots)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Jobs need {{ $value | humanizePercentage }} of the pool."}

      - alert: NeapCatalogUnreachable
        expr: avg(neap_host_catalog_reachable) < 0.5
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Most hosts cannot reach etcd, so no database can fail over."}

      - alert: NeapCatalogMemberDown
        expr: max(neap_host_etcd_members_down) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} of etcd's members do not answer."}

      - alert: NeapCatalogAtRisk
        expr: >-
          max(neap_host_etcd_members_down > 0
              and 2 * (neap_host_etcd_members_down + 1) >= neap_host_etcd_members)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "If one more member of etcd is lost, no database can fail over."}

      - alert: NeapCatalogWoundBack
        expr: sum(neap_host_catalog_wound_back) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The catalog is older than the replicas on {{ $value }} hosts."}

      - alert: NeapCatalogLost
        expr: count(neap_host_catalog_frozen > 0 or neap_host_stray_replicas > 0)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} hosts are waiting for the catalog to be rebuilt."}

      - alert: NeapDiskFull
        expr: neap_host_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is out of {{ $labels.lacks }}, so its databases refuse writes that grow."}

      - alert: NeapDiskFailing
        expr: neap_host_disk_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} keeps failing."}

      - alert: NeapHostSlow
        expr: neap_host_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is much slower than its peers, and has stepped aside."}

      - alert: NeapInodesLow
        expr: neap_host_disk_free_inodes / neap_host_disk_inodes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its inodes free."}

      - alert: NeapDiskLow
        expr: neap_host_disk_free_bytes / neap_host_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."}

      - alert: NeapSlowFsync
        expr: >
          rate(neap_host_fsync_duration_seconds_sum[5m]) / rate(neap_host_fsync_duration_seconds_count[5m]) > 0.05
          or neap_host_log_stall_seconds > 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."}

      - alert: NeapClockSkew
        # A clock is read a little after its scrape begins.
        expr: abs(neap_host_time_seconds - timestamp(neap_host_time_seconds)) > 2
          or abs(neap_worker_time_seconds - timestamp(neap_worker_time_seconds)) > 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."}

      - alert: NeapFilesDamaged
        expr: increase(neap_host_repaired_files_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has had to fetch damaged or missing files again."}

      - alert: NeapCertificateEnding
        expr: (neap_host_certificate_end_seconds or neap_worker_certificate_end_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.instance }} ends within 30 days."}

      - alert: NeapEtcdCertificateEnding
        expr: min(neap_host_etcd_certificate_end_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate of etcd ends within 30 days."}

      - alert: NeapMixedVersions
        expr: count(count by (version) (neap_host_info or neap_worker_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} versions are running."}
