# Alert rules for every arbiter service. docs/monitoring.md says what to do about each.
groups:
  - name: arbiter-settlement
    rules:
      - alert: ArbiterUnopposedWrongClaim
        expr: arbiter_monitor_wrong_claim_time_left_seconds >= 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A wrong claim has no correct sibling and reaches its deadline in {{ $value | humanizeDuration }}."
      - alert: ArbiterWrongRootResolved
        expr: arbiter_monitor_alert{alert="wrong_root_resolved"} == 1
        labels: {severity: critical}
        annotations:
          summary: "A resolved claim differs from the monitor's rollup node."
      - alert: ArbiterEpochStalled
        expr: arbiter_monitor_alert{alert="epoch_stalled"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The oldest epoch is unresolved for longer than the window plus max_excess_delay."
      - alert: ArbiterLedgerImbalance
        expr: arbiter_monitor_alert{alert="ledger_imbalance"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The ledger's totals, deposits and payouts are inconsistent."
      - alert: ArbiterReplicasDisagree
        expr: arbiter_monitor_alert{alert="replicas_disagree"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Two replicas reported different state for one log index or epoch."

  - name: arbiter-services
    rules:
      - alert: ArbiterServiceDown
        expr: up{job=~"arbiter-.+"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: ArbiterServiceNotReady
        expr: arbiter_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} is not ready. Its /readyz gives the cause."
      - alert: ArbiterNoReadyProver
        expr: absent(arbiter_ready{job="arbiter-prover"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No prover is ready, so a wrong root can resolve."
      - alert: ArbiterNoReadyMonitor
        expr: absent(arbiter_ready{job="arbiter-monitor"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No monitor is ready, so the settlement alerts are not current."

  - name: arbiter-replicas
    rules:
      - alert: ArbiterQuorumLost
        expr: avg without (replica) (arbiter_monitor_replica_ready) <= 0.5
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No majority of the replicas answers the monitor."
      - alert: ArbiterReplicaDiverged
        expr: increase(arbiter_replica_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The state of replica {{ $labels.instance }} differed from that of a majority."
      - alert: ArbiterReplicaRecovered
        expr: increase(arbiter_replica_recoveries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} replaced its data directory from its peers."
      - alert: ArbiterFrequentElections
        expr: increase(arbiter_replica_leader_changes_total[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} has seen more than 3 leaders in 10 minutes."
      - alert: ArbiterOverloaded
        expr: rate(arbiter_admission_overloaded_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} keeps refusing requests as overloaded."

  - name: arbiter-provers
    rules:
      - alert: ArbiterExecutorUnusable
        expr: arbiter_prover_unusable_executors > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prover {{ $labels.instance }} cannot use {{ $value }} of its executors."
      - alert: ArbiterProverFailures
        expr: rate(arbiter_prover_failures_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Action {{ $labels.action }} keeps failing on prover {{ $labels.instance }}."
      - alert: ArbiterProofsHeld
        expr: arbiter_prover_held_proofs > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prover {{ $labels.instance }} holds proofs until its rollup node catches up."

  - name: arbiter-rollup-and-bridge
    rules:
      - alert: ArbiterSealingStopped
        expr: max(arbiter_replica_sealed_epoch) == max(arbiter_replica_sealed_epoch offset 2h)
        labels: {severity: warning}
        annotations:
          summary: "The sequencer has sealed no epoch for 2 hours."
      - alert: ArbiterBridgeHalted
        expr: arbiter_bridge_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "The arbiter contradicts the record of bridge {{ $labels.instance }}."
      - alert: ArbiterBridgeBehind
        expr: arbiter_bridge_accepted_epoch < scalar(max(arbiter_replica_resolved_epoch offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Bridge {{ $labels.instance }} lacks a root that resolved over a minute ago."
