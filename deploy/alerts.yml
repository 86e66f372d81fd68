# Prometheus rules. docs/runbook.md says what to do about each.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job=~"tidemark.*"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: TidemarkNoQuorum
        expr: tidemark_store_has_quorum == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot reach a leader with a majority"}
      - alert: TidemarkMemberRecovering
        expr: tidemark_raft_recovering == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is waiting for other members before it votes"}
      - alert: TidemarkMemberPaused
        expr: tidemark_raft_paused == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has met another history, and refuses clients until `tidemark resolve` has chosen one"}
      - alert: TidemarkFrequentElections
        expr: increase(tidemark_raft_leader_changes_total[15m]) > 3
        labels: {severity: ticket}
        annotations: {summary: "The store's leader keeps changing"}
      - alert: TidemarkSlowDisk
        expr: histogram_quantile(0.99, rate(tidemark_raft_fsync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Syncs on {{ $labels.instance }} take over 100 ms"}
      - alert: TidemarkSnapshotsFailing
        expr: increase(tidemark_raft_snapshot_failures_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot write snapshots, so its log grows"}
      - alert: TidemarkStatesDiffer
        expr: increase(tidemark_raft_state_mismatches_total[15m]) > 0 or increase(tidemark_store_wrong_states_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has found that the members' states differ"}
      - alert: TidemarkMemberSick
        # A sick member tries its clients again from time to time.
        expr: avg_over_time(tidemark_raft_sick[5m]) > 0.5
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.cause }} of {{ $labels.instance }} makes it far slower than the other members; mend its machine, or run `tidemark member replace`"}
      - alert: TidemarkOutdatedMember
        expr: tidemark_raft_outdated_members > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses a member of an older release, which `tidemark status` names; restart that one with this release"}
      - alert: TidemarkDamagedWrites
        expr: increase(tidemark_store_refused_for_damage_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses damaged values, which its log names; mend their writer, or run `tidemark collections apply`"}
      - alert: TidemarkNearQuota
        expr: tidemark_store_live_bytes / tidemark_store_quota_bytes > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The store is within a fifth of its quota"}
      - alert: TidemarkCacheStale
        expr: tidemark_cache_staleness_seconds > 5
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot prove freshness, and refuses consistent reads"}
      - alert: TidemarkSickCache
        # One bad moment costs a cache its full weight for about a minute and a half.
        expr: tidemark_cache_sick == 1
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is far later than the other caches because of its {{ $labels.cause }}"}
      - alert: TidemarkStrayMember
        expr: tidemark_cache_stray_members > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A member in the upstream of {{ $labels.instance }} serves a history that the cache does not follow"}
      - alert: TidemarkRevisionsRefused
        expr: tidemark_cache_revisions_refused > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses watches from a revision, because etcd was restored; restore it with --bump-revision, or run `tidemark accept-restore`"}
      - alert: TidemarkCollectionsRefused
        expr: tidemark_cache_collections_refused > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses its prefix or lacks its record of collections; tidemark status says which tidemark collections command ends that"}
      - alert: TidemarkCollectionsDiffer
        expr: tidemark_cache_collections_differ > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The --collections of {{ $labels.instance }} differ from the store's; run tidemark collections apply, or restart it without them"}
      - alert: TidemarkRefusedUpstream
        expr: tidemark_cache_refused_members > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses a server in its upstream; `tidemark status` says what to do"}
      - alert: TidemarkUnreadableValues
        expr: tidemark_cache_malformed_values + tidemark_cache_foreign_values > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds values that it cannot serve, and fails their readers"}
      - alert: TidemarkSlowBarrier
        # With only the Kubernetes API, the usual waits reach the bucket that ends at 4 s.
        expr: >
          histogram_quantile(0.99, rate(tidemark_cache_barrier_wait_seconds_bucket[5m])) > 0.25
          unless histogram_quantile(0.99, rate(tidemark_cache_barrier_wait_seconds_bucket[5m])) < 4.1 * tidemark_cache_api_only
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Consistent reads on {{ $labels.instance }} wait over 250 ms"}
      - alert: TidemarkClientFlood
        expr: >-
          rate(tidemark_cache_busiest_client_cpu_seconds_total[2m]) > 0.5
          or rate(tidemark_cache_busiest_client_bytes_total[2m]) > 50e6
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "One user or program floods {{ $labels.instance }}; find it with `tidemark top`, and cap it with `tidemark limit`"}
      - alert: TidemarkLimitsRefused
        expr: tidemark_cache_limits_refused > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot read its limits on clients, and keeps the previous ones; `tidemark status` says why"}
      - alert: TidemarkShedding
        expr: >-
          rate(tidemark_cache_refusals_total{reason="TooManyRequests"}[5m]) > 1
          unless ignoring (reason) rate(tidemark_cache_refusals_total{reason="TooManyRequests"}[5m])
          <= ignoring (reason) rate(tidemark_cache_limit_refusals_total[5m]) + 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps asking clients to retry"}
      - alert: TidemarkForcedRelists
        expr: rate(tidemark_cache_refusals_total{reason="Expired"}[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Clients of {{ $labels.instance }} keep falling out of its window"}
      - alert: TidemarkRefillLoop
        # A cache that keeps restarting shows one refill at every scrape, which is no increase.
        expr: >-
          increase(tidemark_cache_refills_total[15m]) > 3
          or (changes(process_start_time_seconds[15m]) > 3 and last_over_time(tidemark_cache_refills_total[15m]))
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps copying the whole store"}
      - alert: TidemarkAuditEventsLost
        expr: >-
          increase(tidemark_cache_audit_events_lost_total[10m]) > 0
          or increase(tidemark_gateway_audit_events_lost_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The audit log of {{ $labels.instance }} has gaps"}
      - alert: TidemarkNearConnectionLimit
        expr: tidemark_connections / tidemark_connections_limit > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running out of file descriptors"}
      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate in {{ $labels.file }} on {{ $labels.instance }} expires within two weeks"}
  # Only for caches in front of kube-apiserver.
  - name: tidemark-kubernetes
    rules:
      - alert: TidemarkNoKubeAPIServer
        expr: max without (url) (tidemark_gateway_apiserver_up) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has no kube-apiserver that is ready and takes its credentials"}
      - alert: TidemarkKubeAPIServerUnusable
        expr: tidemark_gateway_apiserver_up == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use {{ $labels.url }}"}
      - alert: TidemarkUntriedAuthority
        expr: tidemark_gateway_untried_authority == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses an authority's clients until `tidemark certs --probe` has run"}
      - alert: TidemarkMissingRight
        expr: tidemark_gateway_missing_right == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} may not write its event until rights.yaml is applied again"}
      - alert: TidemarkResourceReturned
        expr: tidemark_gateway_returned_resources > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses watches of a resource that is back from another etcd; tidemark status says what ends that"}
      - alert: TidemarkKindPassedOn
        expr: tidemark_gateway_kind{reason=~"checking|elsewhere|unlistable|unrecorded"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot serve {{ $labels.resource }}: {{ $labels.reason }}"}
      - alert: TidemarkReadsPassedOn
        # The floor keeps a quiet cluster, where one kubectl is most of the traffic, from alerting.
        expr: >-
          rate(tidemark_gateway_read_bytes_total{way="passed-on"}[10m]) > 1e6
          and ignoring (way) rate(tidemark_gateway_read_bytes_total{way="passed-on"}[10m])
          > ignoring (way) sum without (way) (rate(tidemark_gateway_read_bytes_total[10m])) / 2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "kube-apiserver answers most of the lists and watches of {{ $labels.instance }}"}
      - alert: TidemarkRefusingRequests
        expr: >-
          sum without (why, resource)
          (rate(tidemark_gateway_requests_total{way="refused", why=~"Too Many Requests|Bad Gateway|Loop Detected"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} can neither answer requests nor pass them on"}
