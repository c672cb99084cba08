# For `promtool test rules`. Each alert is shown both holding its peace and firing.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one node dies, and later all
    interval: 1m
    input_series:
      - {series: 'up{job="neap",instance="a"}', values: '1x4 0x40'}
      - {series: 'up{job="neap",instance="b"}', values: '1x19 0x25'}
      - {series: 'up{job="neap",instance="c"}', values: '1x19 0x25'}
      - {series: 'neap_host_replicas{instance="b"}', values: '9x19 stale'}
      - {series: 'neap_worker_slots{instance="c"}', values: '4x19 stale'}
    alert_rule_test:
      - {eval_time: 7m, alertname: NeapNodesDown, exp_alerts: []}
      - eval_time: 12m
        alertname: NeapNodesDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 nodes do not answer."}
      - {eval_time: 19m, alertname: NeapFleetDown, exp_alerts: []}
      - eval_time: 22m
        alertname: NeapFleetDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Most nodes, or all hosts, do not answer."}
      - {eval_time: 19m, alertname: NeapPoolDown, exp_alerts: []}
      - eval_time: 26m
        alertname: NeapPoolDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No worker answers."}

  - name: a failover passes, and a lost quorum does not
    interval: 1m
    input_series:
      - {series: 'neap_host_waiting_replicas{instance="a"}', values: '0 20 0x7 3x80'}
      - {series: 'neap_host_waiting_replicas{instance="b"}', values: '0 20 0x7 4x80'}
      - {series: 'neap_host_degraded_databases{instance="a"}', values: '0 5x80'}
    alert_rule_test:
      - {eval_time: 2m, alertname: NeapReplicasWaiting, exp_alerts: []}
      - eval_time: 13m
        alertname: NeapReplicasWaiting
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "7 replicas have no serving primary."}
      - {eval_time: 30m, alertname: NeapDatabasesDegraded, exp_alerts: []}
      - eval_time: 62m
        alertname: NeapDatabasesDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "5 databases are short of a copy."}

  - name: the pool loses half its workers and falls behind
    interval: 1m
    input_series:
      - {series: 'neap_host_rewrite_load_bytes_per_second{instance="a"}', values: '100x200'}
      - {series: 'neap_worker_capacity_bytes_per_second{instance="c"}', values: '100x200'}
      - {series: 'neap_worker_slots{instance="c"}', values: '4x200'}
      - {series: 'neap_worker_slots{instance="d"}', values: '4x69 stale'}
      - {series: 'neap_host_late_databases{instance="a"}', values: '0x79 2x100'}
      - {series: 'neap_host_slowed_databases{instance="a"}', values: '0 1 1 0x76 3x100'}
    alert_rule_test:
      - {eval_time: 69m, alertname: NeapPoolTooSmall, exp_alerts: []}
      - eval_time: 135m
        alertname: NeapPoolTooSmall
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Jobs need 100% of the pool."}
      - {eval_time: 79m, alertname: NeapPurgeLate, exp_alerts: []}
      - eval_time: 90m
        alertname: NeapPurgeLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 databases are missing their purge deadlines."}
      - {eval_time: 3m, alertname: NeapWritesSlowed, exp_alerts: []}
      - eval_time: 90m
        alertname: NeapWritesSlowed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "3 databases have their writes held back."}

  - name: etcd goes, and comes back from a snapshot
    interval: 1m
    input_series:
      - {series: 'neap_host_catalog_reachable{instance="a"}', values: '1 0 1x7 0x10'}
      - {series: 'neap_host_catalog_wound_back{instance="a"}', values: '0x19 1x10'}
    alert_rule_test:
      - {eval_time: 2m, alertname: NeapCatalogUnreachable, exp_alerts: []}
      - eval_time: 13m
        alertname: NeapCatalogUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Most hosts cannot reach etcd, so no database can fail over."}
      - {eval_time: 19m, alertname: NeapCatalogWoundBack, exp_alerts: []}
      - eval_time: 22m
        alertname: NeapCatalogWoundBack
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The catalog is older than the replicas on 1 hosts."}

  - name: one of etcd's five members dies, and then another
    interval: 1m
    input_series:
      - {series: 'neap_host_etcd_members{instance="a"}', values: '5x30'}
      - {series: 'neap_host_etcd_members_down{instance="a"}', values: '0 1x19 2x10'}
      - {series: 'neap_host_etcd_members{instance="b"}', values: '0x30'}
      - {series: 'neap_host_etcd_members_down{instance="b"}', values: '0x30'}
    alert_rule_test:
      - {eval_time: 20m, alertname: NeapCatalogAtRisk, exp_alerts: []}
      - eval_time: 20m
        alertname: NeapCatalogMemberDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 of etcd's members do not answer."}
      - eval_time: 28m
        alertname: NeapCatalogAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "If one more member of etcd is lost, no database can fail over."

  - name: etcd comes back empty, and one of two hosts has restarted
    interval: 1m
    input_series:
      - {series: 'neap_host_catalog_frozen{instance="a"}', values: '0x4 1x10'}
      - {series: 'neap_host_catalog_frozen{instance="b"}', values: '0x15'}
      - {series: 'neap_host_stray_replicas{instance="a"}', values: '0x4 3x10'}
      - {series: 'neap_host_stray_replicas{instance="b"}', values: '0x4 3x10'}
    alert_rule_test:
      - {eval_time: 4m, alertname: NeapCatalogLost, exp_alerts: []}
      - eval_time: 8m
        alertname: NeapCatalogLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 hosts are waiting for the catalog to be rebuilt."}

  - name: one host has a bad disk and a bad clock, and the other has not
    interval: 1m
    input_series:
      - {series: 'neap_host_disk_size_bytes{instance="a"}', values: '100x20'}
      - {series: 'neap_host_disk_size_bytes{instance="b"}', values: '100x20'}
      - {series: 'neap_host_disk_free_bytes{instance="a"}', values: '5x20'}
      - {series: 'neap_host_disk_free_bytes{instance="b"}', values: '50x20'}
      - {series: 'neap_host_fsync_duration_seconds_count{instance="a"}', values: '0+64x20'}
      - {series: 'neap_host_fsync_duration_seconds_count{instance="b"}', values: '0+64x20'}
      - {series: 'neap_host_fsync_duration_seconds_sum{instance="a"}', values: '0+16x20'}
      - {series: 'neap_host_fsync_duration_seconds_sum{instance="b"}', values: '0+0.1x20'}
      - {series: 'neap_host_time_seconds{instance="a"}', values: '30+60x20'}
      - {series: 'neap_host_time_seconds{instance="b"}', values: '0.1+60x20'}
      - {series: 'neap_host_repaired_files_total{instance="a"}', values: '0x9 2x10'}
      - {series: 'neap_host_repaired_files_total{instance="b"}', values: '0x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: NeapDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has 5% of its disk free."}
      - eval_time: 15m
        alertname: NeapSlowFsync
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "An fsync on a takes 250ms."}
      - eval_time: 15m
        alertname: NeapClockSkew
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The clock of a is off by 30s."}
      - eval_time: 15m
        alertname: NeapFilesDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has had to fetch damaged or missing files again."}

  - name: a tenant loses all of its hosts, and disks fill up or fail
    interval: 1m
    input_series:
      - {series: 'neap_host_unreachable_databases{instance="a"}', values: '0x4 2x20'}
      - {series: 'neap_host_disk_full{instance="a",lacks="space"}', values: '0x4 1x20'}
      - {series: 'neap_host_disk_full{instance="b",lacks="inodes"}', values: '0x4 1x20'}
      - {series: 'neap_host_slow{instance="c"}', values: '0x4 1x20'}
      - {series: 'neap_host_disk_failing{instance="c"}', values: '0x4 1x20'}
      - {series: 'neap_host_disk_free_inodes{instance="a"}', values: '0x24'}
      - {series: 'neap_host_disk_inodes{instance="a"}', values: '0x24'}
      - {series: 'neap_host_disk_free_inodes{instance="b"}', values: '50x4 2x20'}
      - {series: 'neap_host_disk_inodes{instance="b"}', values: '100x24'}
    alert_rule_test:
      - {eval_time: 4m, alertname: NeapDatabasesUnreachable, exp_alerts: []}
      - eval_time: 7m
        alertname: NeapDatabasesUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 databases are down, because none of their hosts answers."}
      - {eval_time: 4m, alertname: NeapDiskFull, exp_alerts: []}
      - eval_time: 7m
        alertname: NeapDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, lacks: space}
            exp_annotations: {summary: "a is out of space, so its databases refuse writes that grow."}
          - exp_labels: {severity: critical, instance: b, lacks: inodes}
            exp_annotations: {summary: "b is out of inodes, so its databases refuse writes that grow."}
      - {eval_time: 4m, alertname: NeapDiskFailing, exp_alerts: []}
      - eval_time: 7m
        alertname: NeapDiskFailing
        exp_alerts:
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "The disk of c keeps failing."}
      - eval_time: 7m
        alertname: NeapHostSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: c}
            exp_annotations: {summary: "c is much slower than its peers, and has stepped aside."}
      - {eval_time: 4m, alertname: NeapInodesLow, exp_alerts: []}
      - eval_time: 12m
        alertname: NeapInodesLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has 2% of its inodes free."}

  - name: an upgrade is left unfinished
    interval: 1m
    input_series:
      - {series: 'neap_host_info{instance="a",version="1"}', values: '1x400'}
      - {series: 'neap_worker_info{instance="c",version="2"}', values: '1x400'}
    alert_rule_test:
      - {eval_time: 2h, alertname: NeapMixedVersions, exp_alerts: []}
      - eval_time: 365m
        alertname: NeapMixedVersions
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 versions are running."}

  - name: The pool is sized by all of its work
    interval: 1m
    input_series:
      - {series: 'neap_host_rewrite_load_bytes_per_second{instance="a"}', values: '1000x20'}
      - {series: 'neap_host_spared_load_bytes_per_second{instance="a"}', values: '200x20'}
      - {series: 'neap_host_pool_load_bytes_per_second{instance="a",kind="periodic"}', values: '0x9 900x10'}
      - {series: 'neap_host_pool_load_bytes_per_second{instance="a",kind="merges"}', values: '200x20'}
      - {series: 'neap_host_catch_up_bytes{instance="a"}', values: '0x9 5x10'}
      - {series: 'neap_host_late_databases{instance="a"}', values: '0x20'}
      - {series: 'neap_worker_capacity_bytes_per_second{instance="c"}', values: '100x20'}
      - {series: 'neap_worker_slots{instance="c"}', values: '4x20'}
    promql_expr_test:
      - {expr: 'sum(neap:pool_load:bytes_per_second)', eval_time: 5m, exp_samples: [{value: 1000}]}
      - {expr: 'sum(neap:pool_workers:to_add)', eval_time: 5m, exp_samples: [{value: 11}]}
      - {expr: 'sum(neap:pool_load:bytes_per_second)', eval_time: 15m, exp_samples: [{value: 1100}]}
      - {expr: 'sum(neap:pool_workers:to_add)', eval_time: 15m, exp_samples: [{value: 19}]}

  - name: Office hours call for more workers
    interval: 1m
    input_series:
      - {series: 'neap_host_rewrite_load_bytes_per_second{instance="a"}', values: '1000x20'}
      - {series: 'neap_host_pool_crowding_ratio{instance="a"}', values: '1x9 2x10'}
      - {series: 'neap_worker_capacity_bytes_per_second{instance="c"}', values: '100x20'}
    promql_expr_test:
      - {expr: 'sum(neap:pool_workers:steady)', eval_time: 5m, exp_samples: [{value: 12}]}
      - {expr: 'sum(neap:pool_workers:steady)', eval_time: 15m, exp_samples: [{value: 24}]}

  - name: The workers' books stand in for those of a host that restarts
    interval: 1m
    input_series:
      - {series: 'neap_host_rewrite_load_bytes_per_second{instance="a"}', values: '1000x20'}
      - {series: 'neap_host_spared_load_bytes_per_second{instance="a"}', values: '200x9 0x10'}
      - {series: 'neap_host_pool_load_bytes_per_second{instance="a",kind="periodic"}', values: '800x9 0x10'}
      - {series: 'neap_host_pool_load_bytes_per_second{instance="a",kind="merges"}', values: '300x9 0x10'}
      - {series: 'neap_host_pool_load_seen_ratio{instance="a"}', values: '0.5x9 0.1x10'}
      - {series: 'neap_worker_spared_load_bytes_per_second{instance="c"}', values: '200x20'}
      - {series: 'neap_worker_pool_load_bytes_per_second{instance="c",kind="periodic"}', values: '800x20'}
      - {series: 'neap_worker_pool_load_bytes_per_second{instance="c",kind="merges"}', values: '305x20'}
      - {series: 'neap_worker_pool_load_seen_ratio{instance="c"}', values: '0.5x20'}
    promql_expr_test:
      - {expr: 'sum(neap:pool_load:bytes_per_second)', eval_time: 5m, exp_samples: [{value: 1400}]}
      - {expr: 'sum(neap:pool_load:bytes_per_second)', eval_time: 15m, exp_samples: [{value: 1410}]}

  - name: a certificate of etcd nears its end
    interval: 1m
    input_series:
      - {series: 'neap_host_etcd_certificate_end_seconds{instance="a"}', values: '2592600x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: NeapEtcdCertificateEnding, exp_alerts: []}
      - eval_time: 15m
        alertname: NeapEtcdCertificateEnding
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A certificate of etcd ends within 30 days."}

  - name: a certificate nears its end
    interval: 1m
    input_series:
      - {series: 'neap_host_certificate_end_seconds{instance="a"}', values: '2592600x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: NeapCertificateEnding, exp_alerts: []}
      - eval_time: 15m
        alertname: NeapCertificateEnding
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A certificate of a ends within 30 days."}

  - name: the archive's store fails
    interval: 1m
    input_series:
      - {series: 'neap_host_archive_behind_databases{instance="a"}', values: '0 3x30'}
      - {series: 'neap_host_archive_late_databases{instance="a"}', values: '0x10 2x20'}
      - {series: 'neap_host_archive_failing{instance="a"}', values: '0 1x30'}
    alert_rule_test:
      - {eval_time: 3m, alertname: NeapArchiveBehind, exp_alerts: []}
      - eval_time: 10m
        alertname: NeapArchiveBehind
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 databases have changes that are not archived."}
      - {eval_time: 10m, alertname: NeapArchiveLate, exp_alerts: []}
      - eval_time: 20m
        alertname: NeapArchiveLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 databases have deleted data overdue in the archive."}
      - eval_time: 20m
        alertname: NeapArchiveFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 hosts keep failing to use the archive."}
