# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]

tests:
  - name: KindPassedOn tells of a store that will not record the defaults
    interval: 1m
    input_series:
      - {series: 'tidemark_gateway_kind{instance="a", resource="pods", reason="unrecorded"}', values: "1x11"}
      - {series: 'tidemark_gateway_kind{instance="a", resource="events", reason="expiring"}', values: "1x11"}
    alert_rule_test:
      - alertname: TidemarkKindPassedOn
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, resource: pods, reason: unrecorded}
            exp_annotations: {summary: "a cannot serve pods: unrecorded"}

  - name: UntriedAuthority outwaits a probe that is on its way
    interval: 1m
    input_series:
      - {series: 'tidemark_gateway_untried_authority{instance="rotating"}', values: "1x3"}
      - {series: 'tidemark_gateway_untried_authority{instance="mended"}', values: "0 0 1 0"}
    alert_rule_test:
      - alertname: TidemarkUntriedAuthority
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: rotating}
            exp_annotations: {summary: "rotating refuses an authority's clients until `tidemark certs --probe` has run"}

  - name: MissingRight outwaits a kube-apiserver that is starting
    interval: 1m
    input_series:
      - {series: 'tidemark_gateway_missing_right{instance="old"}', values: "1x3"}
      - {series: 'tidemark_gateway_missing_right{instance="starting"}', values: "0 0 1 0"}
    alert_rule_test:
      - alertname: TidemarkMissingRight
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: old}
            exp_annotations: {summary: "old may not write its event until rights.yaml is applied again"}

  - name: MemberPaused fires at once, and ends with the pause
    interval: 1m
    input_series:
      - {series: 'tidemark_raft_paused{instance="store-2"}', values: "0 1 0"}
    alert_rule_test:
      - alertname: TidemarkMemberPaused
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, instance: store-2}
            exp_annotations: {summary: "store-2 has met another history, and refuses clients until `tidemark resolve` has chosen one"}
      - {alertname: TidemarkMemberPaused, eval_time: 2m, exp_alerts: []}

  - name: DamagedWrites fires for one refusal, and ends ten minutes later
    interval: 1m
    input_series:
      - {series: 'tidemark_store_refused_for_damage_total{instance="store-1"}', values: "0 1x15"}
    alert_rule_test:
      - alertname: TidemarkDamagedWrites
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: store-1}
            exp_annotations: {summary: "store-1 refuses damaged values, which its log names; mend their writer, or run `tidemark collections apply`"}
      - {alertname: TidemarkDamagedWrites, eval_time: 12m, exp_alerts: []}

  - name: RefillLoop tells a cache that keeps copying from one that copied once
    interval: 1m
    input_series:
      # Refills every other minute in one process.
      - {series: 'tidemark_cache_refills_total{instance="overtaken"}', values: "1 1 2 2 3 3 4 4 5 5 6"}
      - {series: 'process_start_time_seconds{instance="overtaken"}', values: "100x10"}
      # Restarts every minute, so every scrape shows its first refill.
      - {series: 'tidemark_cache_refills_total{instance="crashing"}', values: "1x10"}
      - {series: 'process_start_time_seconds{instance="crashing"}', values: "100+60x10"}
      # Dies before any refill ends, and is down at the last scrape.
      - {series: 'tidemark_cache_refills_total{instance="out-of-memory"}', values: "0x9 stale"}
      - {series: 'process_start_time_seconds{instance="out-of-memory"}', values: "100+60x9 stale"}
      # Is upgraded once.
      - {series: 'tidemark_cache_refills_total{instance="healthy"}', values: "1x4 0 1x4"}
      - {series: 'process_start_time_seconds{instance="healthy"}', values: "100x4 400x5"}
      # A store, or any other program, that keeps restarting copies nothing.
      - {series: 'process_start_time_seconds{instance="store"}', values: "100+60x10"}
    alert_rule_test:
      - {alertname: TidemarkRefillLoop, eval_time: 3m, exp_alerts: []}
      - alertname: TidemarkRefillLoop
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: overtaken}
            exp_annotations: {summary: overtaken keeps copying the whole store}
          - exp_labels: {severity: ticket, instance: crashing}
            exp_annotations: {summary: crashing keeps copying the whole store}
          - exp_labels: {severity: ticket, instance: out-of-memory}
            exp_annotations: {summary: out-of-memory keeps copying the whole store}
      - {alertname: TidemarkRefillLoop, eval_time: 30m, exp_alerts: []}

  - name: StatesDiffer fires whether or not a member was outvoted
    interval: 1m
    input_series:
      - {series: 'tidemark_raft_state_mismatches_total{instance="tied"}', values: "0 0 1+12x3"}
      - {series: 'tidemark_store_wrong_states_total{instance="told"}', values: "0 0 1x3"}
      - {series: 'tidemark_raft_state_mismatches_total{instance="healthy"}', values: "0x5"}
    alert_rule_test:
      - alertname: TidemarkStatesDiffer
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, instance: tied}
            exp_annotations: {summary: tied has found that the members' states differ}
          - exp_labels: {severity: page, instance: told}
            exp_annotations: {summary: told has found that the members' states differ}

  - name: MemberSick names the cause, outlasts the member's tries, and ignores a short fault
    interval: 1m
    input_series:
      - {series: 'tidemark_raft_sick{instance="thin", cause="link"}', values: "0 1 1 1 1 0"}
      - {series: 'tidemark_raft_sick{instance="healed", cause="disk"}', values: "0 0 0 1 0 0"}
    alert_rule_test:
      - alertname: TidemarkMemberSick
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: thin, cause: link}
            exp_annotations: {summary: "The link of thin makes it far slower than the other members; mend its machine, or run `tidemark member replace`"}

  - name: OutdatedMember fires where a member is refused
    interval: 1m
    input_series:
      - {series: 'tidemark_raft_outdated_members{instance="upgraded"}', values: "0 1 1"}
      - {series: 'tidemark_raft_outdated_members{instance="healthy"}', values: "0x2"}
    alert_rule_test:
      - alertname: TidemarkOutdatedMember
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: upgraded}
            exp_annotations: {summary: "upgraded refuses a member of an older release, which `tidemark status` names; restart that one with this release"}

  - name: A refused prefix pages soon, and another file is given the time of a rollout
    interval: 1m
    input_series:
      - {series: 'tidemark_cache_collections_refused{instance="second"}', values: "1x20"}
      - {series: 'tidemark_cache_collections_refused{instance="first"}', values: "0x20"}
      - {series: 'tidemark_cache_collections_differ{instance="forgotten"}', values: "1x20"}
      - {series: 'tidemark_cache_collections_differ{instance="next"}', values: "0x10 1x9"}
    alert_rule_test:
      - alertname: TidemarkCollectionsRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: second}
            exp_annotations: {summary: second refuses its prefix or lacks its record of collections; tidemark status says which tidemark collections command ends that}
      - alertname: TidemarkCollectionsDiffer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: forgotten}
            exp_annotations: {summary: "The --collections of forgotten differ from the store's; run tidemark collections apply, or restart it without them"}

  - name: SickCache names the cause, and ignores one bad moment
    interval: 30s
    input_series:
      - {series: 'tidemark_cache_sick{instance="recovered", cause="processor"}', values: "0 0 0 0 1 1 1 1 1"}
      - {series: 'tidemark_cache_sick{instance="lossy", cause="link"}', values: "0 1x7"}
      - {series: 'tidemark_cache_sick{instance="lossy", cause="feed"}', values: "0x8"}
    alert_rule_test:
      - alertname: TidemarkSickCache
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: lossy, cause: link}
            exp_annotations: {summary: lossy is far later than the other caches because of its link}

  - name: StrayMember ignores the moment in which a restore is voted on
    interval: 30s
    input_series:
      - {series: 'tidemark_cache_stray_members{instance="restored"}', values: "0 0 0 0 0 1 1 0"}
      - {series: 'tidemark_cache_stray_members{instance="beside"}', values: "0 1x6"}
    alert_rule_test:
      - alertname: TidemarkStrayMember
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, instance: beside}
            exp_annotations: {summary: A member in the upstream of beside serves a history that the cache does not follow}

  - name: RevisionsRefused ignores one failed check of a new connection
    interval: 30s
    input_series:
      - {series: 'tidemark_cache_revisions_refused{instance="reconnected"}', values: "0 0 0 0 1"}
      - {series: 'tidemark_cache_revisions_refused{instance="restored"}', values: "0 1x3"}
    alert_rule_test:
      - alertname: TidemarkRevisionsRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: restored}
            exp_annotations: {summary: "restored refuses watches from a revision, because etcd was restored; restore it with --bump-revision, or run `tidemark accept-restore`"}

  - name: RefusedUpstream ignores a member that is upgraded at once
    interval: 30s
    input_series:
      - {series: 'tidemark_cache_refused_members{instance="upgrading"}', values: "0 0 0 0 0 1 1 0"}
      - {series: 'tidemark_cache_refused_members{instance="waiting"}', values: "0 1x6"}
    alert_rule_test:
      - alertname: TidemarkRefusedUpstream
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, instance: waiting}
            exp_annotations: {summary: "waiting refuses a server in its upstream; `tidemark status` says what to do"}

  - name: ClientFlood lets a fleet's one relist pass
    interval: 1m
    input_series:
      - {series: 'tidemark_cache_busiest_client_bytes_total{instance="relisted"}', values: "0 0 0 0 0 0 90000000000x6"}
      - {series: 'tidemark_cache_busiest_client_bytes_total{instance="listed"}', values: "0+6000000000x12"}
      - {series: 'tidemark_cache_busiest_client_cpu_seconds_total{instance="scanned"}', values: "0+60x12"}
      - {series: 'tidemark_cache_limits_refused{instance="scanned"}', values: "1x12"}
    alert_rule_test:
      - alertname: TidemarkClientFlood
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: listed}
            exp_annotations: {summary: "One user or program floods listed; find it with `tidemark top`, and cap it with `tidemark limit`"}
          - exp_labels: {severity: ticket, instance: scanned}
            exp_annotations: {summary: "One user or program floods scanned; find it with `tidemark top`, and cap it with `tidemark limit`"}
      - alertname: TidemarkLimitsRefused
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: scanned}
            exp_annotations: {summary: "scanned cannot read its limits on clients, and keeps the previous ones; `tidemark status` says why"}

  - name: Shedding leaves out what the operator's limits refuse
    interval: 1m
    input_series:
      - {series: 'tidemark_cache_refusals_total{instance="capped", reason="TooManyRequests"}', values: "0+6000x20"}
      - {series: 'tidemark_cache_limit_refusals_total{instance="capped"}', values: "0+6000x20"}
      - {series: 'tidemark_cache_refusals_total{instance="full", reason="TooManyRequests"}', values: "0+6000x20"}
      - {series: 'tidemark_cache_limit_refusals_total{instance="full"}', values: "0+3000x20"}
    alert_rule_test:
      - alertname: TidemarkShedding
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: full, reason: TooManyRequests}
            exp_annotations: {summary: full keeps asking clients to retry}

  - name: NoKubeAPIServer waits for the last one
    interval: 1m
    input_series:
      - {series: 'tidemark_gateway_apiserver_up{instance="spared", url="a"}', values: "0x5"}
      - {series: 'tidemark_gateway_apiserver_up{instance="spared", url="b"}', values: "1x5"}
      - {series: 'tidemark_gateway_apiserver_up{instance="stranded", url="a"}', values: "0x5"}
    alert_rule_test:
      - alertname: TidemarkNoKubeAPIServer
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, instance: stranded}
            exp_annotations: {summary: stranded has no kube-apiserver that is ready and takes its credentials}

  - name: ReadsPassedOn needs both a large share and a large amount
    interval: 1m
    input_series:
      - {series: 'tidemark_gateway_read_bytes_total{instance="quiet", way="passed-on"}', values: "0+1000x30"}
      - {series: 'tidemark_gateway_read_bytes_total{instance="busy", way="passed-on"}', values: "0+600000000x30"}
      - {series: 'tidemark_gateway_read_bytes_total{instance="busy", way="memory"}', values: "0+6000000000x30"}
      # It has never answered from memory, so it has no such series.
      - {series: 'tidemark_gateway_read_bytes_total{instance="useless", way="passed-on"}', values: "0+600000000x30"}
    alert_rule_test:
      - alertname: TidemarkReadsPassedOn
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: useless, way: passed-on}
            exp_annotations: {summary: kube-apiserver answers most of the lists and watches of useless}

  - name: SlowBarrier allows a cache with only the Kubernetes API its wait for a bookmark
    interval: 1m
    input_series:
      - {series: 'tidemark_cache_api_only{instance="full"}', values: "0x20"}
      - {series: 'tidemark_cache_barrier_wait_seconds_bucket{instance="full", le="1"}', values: "0+60x20"}
      - {series: 'tidemark_cache_barrier_wait_seconds_bucket{instance="full", le="+Inf"}', values: "0+60x20"}
      - {series: 'tidemark_cache_api_only{instance="managed"}', values: "1x20"}
      - {series: 'tidemark_cache_barrier_wait_seconds_bucket{instance="managed", le="1"}', values: "0+60x20"}
      - {series: 'tidemark_cache_barrier_wait_seconds_bucket{instance="managed", le="+Inf"}', values: "0+60x20"}
    alert_rule_test:
      - alertname: TidemarkSlowBarrier
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: full}
            exp_annotations: {summary: Consistent reads on full wait over 250 ms}

  - name: AuditEventsLost fires for a standalone cache and for one in front of kube-apiserver
    interval: 1m
    input_series:
      - {series: 'tidemark_cache_audit_events_lost_total{instance="standalone"}', values: "0 0 6x13"}
      - {series: 'tidemark_cache_audit_events_lost_total{instance="in-front"}', values: "0x15"}
      - {series: 'tidemark_gateway_audit_events_lost_total{instance="in-front"}', values: "0 0 6x13"}
    alert_rule_test:
      - alertname: TidemarkAuditEventsLost
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: standalone}
            exp_annotations: {summary: "The audit log of standalone has gaps"}
          - exp_labels: {severity: ticket, instance: in-front}
            exp_annotations: {summary: "The audit log of in-front has gaps"}
      - {alertname: TidemarkAuditEventsLost, eval_time: 15m, exp_alerts: []}
