# Alert rules for every arbiter service. docs/runbooks/alerts.md says what to do about each.
# keep_firing_for covers the restart of a monitor, during which its series are absent.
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
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A resolved claim differs from the monitor's rollup node."
      - alert: ArbiterWrongRootOnL1
        expr: arbiter_monitor_alert{alert="wrong_root_on_l1"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A root on L1 is wrong or cannot be verified."
      - alert: ArbiterPortalChanged
        expr: arbiter_monitor_alert{alert="portal_changed"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The portal has another factory, game type or lockbox than the deployment uses."
      - alert: ArbiterForgedProof
        expr: arbiter_monitor_alert{alert="forged_proof"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A wrong claim is proven or a correct one convicted. An executor key may be stolen."
      - alert: ArbiterWrongClaimEndorsed
        expr: arbiter_monitor_alert{alert="wrong_claim_endorsed"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A vanguard backs a wrong claim, or has been eliminated and is not revoked."
      - alert: ArbiterParameterChangePending
        expr: arbiter_monitor_alert{alert="parameter_change_pending"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A parameter change takes effect unless the governors cancel it."
      - alert: ArbiterAwaitingEndorsement
        expr: arbiter_monitor_alert{alert="awaiting_endorsement"} == 1
        for: 1m
        keep_firing_for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The oldest epoch waits for an endorsement or a validity proof."
      - alert: ArbiterHistoryUnverified
        expr: arbiter_monitor_alert{alert="history_unverified"} == 1
        keep_firing_for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The monitor's rollup nodes have pruned epochs that it has never compared."
      - alert: ArbiterVanguardUnderfunded
        expr: arbiter_monitor_alert{alert="vanguard_underfunded"} == 1
        keep_firing_for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A vanguard's balance is below the current or the next bond."
      - alert: ArbiterEpochStalled
        expr: arbiter_monitor_alert{alert="epoch_stalled"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The oldest epoch is unresolved for longer than the window plus max_excess_delay."
      - alert: ArbiterLedgerImbalance
        expr: arbiter_monitor_alert{alert="ledger_imbalance"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger's totals, deposits and payouts are inconsistent."
      - alert: ArbiterReplicasDisagree
        expr: arbiter_monitor_alert{alert="replicas_disagree"} == 1
        keep_firing_for: 1m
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
      - alert: ArbiterNoMonitorCanPause
        expr: max(arbiter_monitor_can_pause) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No monitor can pause both the bridge and the L1 portal."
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
        expr: time() - (arbiter_replica_last_divergence_timestamp_seconds > 0) < 3600
        labels: {severity: critical}
        annotations:
          summary: "The state of replica {{ $labels.instance }} differed from that of a majority."
      - alert: ArbiterRootCheckFailing
        expr: arbiter_replica_root_check_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Voter {{ $labels.instance }} has no rollup node, or that node is down or disagrees."
      - alert: ArbiterReplicaRecovered
        expr: time() - (arbiter_replica_last_recovery_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.instance }} replaced its data directory from its peers."
      - alert: ArbiterSlowDisk
        expr: histogram_quantile(0.99, rate(arbiter_replica_fsync_seconds_bucket[2m])) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of fsync on replica {{ $labels.instance }} exceeds 250 ms."
      - alert: ArbiterDiskFull
        expr: arbiter_replica_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of replica {{ $labels.instance }} is full."
      - alert: ArbiterArchiveBehind
        expr: arbiter_archive_age_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Voter {{ $labels.instance }} has committed entries that it cannot confirm to be in the archive."
      - alert: ArbiterArchiveSnapshotOld
        expr: arbiter_archive_snapshot_age_seconds > 26 * 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Voter {{ $labels.instance }} has seen no new snapshot in the archive for over a day."
      - alert: ArbiterNoArchive
        expr: absent(arbiter_archive_age_seconds) and on () arbiter_replica_voters
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No voter has an archive_url, so the loss of most disks loses everything since the last backup."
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

  - name: arbiter-agents
    rules:
      - alert: ArbiterAgentUnderfunded
        expr: arbiter_agent_underfunded == 1
        labels: {severity: critical}
        annotations:
          summary: "The balance of agent {{ $labels.instance }} is below the current or the next bond."
      - alert: ArbiterSignerUnavailable
        expr: arbiter_signer_up == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The external signer of {{ $labels.instance }} fails or is slow."
      - alert: ArbiterRollupNodeUnusable
        expr: arbiter_agent_unusable_rollup_nodes > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A rollup node of agent {{ $labels.instance }} fails, lags or is on another chain."
      - alert: ArbiterRollupNodeDissents
        expr: max_over_time(arbiter_agent_dissenting_rollup_nodes[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A rollup node of agent {{ $labels.instance }} contradicts the other nodes or itself."
      - alert: ArbiterExecutorUnusable
        expr: arbiter_prover_unusable_executors > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prover {{ $labels.instance }} cannot use {{ $value }} of its executors."
      - alert: ArbiterProvingBacklog
        expr: arbiter_executor_pending_cpu_seconds / arbiter_executor_fleet_slots > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slots of executor {{ $labels.instance }} need {{ $value | humanizeDuration }} for its jobs."
      - alert: ArbiterWorkersFailing
        expr: max_over_time(arbiter_executor_penalized_workers[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Workers keep returning errors or wrong results to executor {{ $labels.instance }}."
      - alert: ArbiterWorkersDisconnected
        expr: arbiter_executor_workers < on (job) group_left 0.9 * max by (job) (arbiter_executor_workers)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the workers does not reach executor {{ $labels.instance }}."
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
      - alert: ArbiterNoSequencer
        expr: absent(arbiter_rollup_sequencer == 1) and on () (arbiter_rollup_sequencer or up{job="arbiter-rollup"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No rollup node is the sequencer, so the chain has stopped."
      - alert: ArbiterRollupNodeDisagrees
        expr: arbiter_rollup_disagreement == 1
        labels: {severity: critical}
        annotations:
          summary: "The chain of rollup node {{ $labels.instance }} contradicts the {{ $labels.with }}."
      - alert: ArbiterRollupNodeNotVoting
        expr: arbiter_rollup_voting == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Rollup node {{ $labels.instance }} does not count toward a majority."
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
      - alert: ArbiterBridgePaused
        expr: arbiter_monitor_alert{alert="bridge_paused"} == 1
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The bridge is paused, or a guardian has denied a root."
      - alert: ArbiterReleasesUnreplicated
        expr: arbiter_bridge_unreplicated_releases > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Bridge {{ $labels.instance }} has the only record of some releases."
      - alert: ArbiterReleasesUnpaid
        expr: arbiter_bridge_unpaid_releases > 0 or arbiter_bridge_unpaid_payouts > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Bridge {{ $labels.instance }} refuses to pay releases or bond payouts that it cannot verify."
      - alert: ArbiterReleasesHeld
        expr: arbiter_bridge_held_releases > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Bridge {{ $labels.instance }} holds releases that the arbiter already lists."
      - alert: ArbiterPaymentsOverdue
        expr: arbiter_bridge_overdue_epochs > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Bridge {{ $labels.instance }} has not paid all withdrawals of an epoch whose hold has ended."
      - alert: ArbiterBridgeBehind
        expr: arbiter_bridge_accepted_epoch < scalar(max(arbiter_replica_resolved_epoch offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Bridge {{ $labels.instance }} lacks a root that resolved over a minute ago."

  - name: arbiter-l1
    rules:
      - alert: ArbiterL1NodeStalled
        expr: time() - arbiter_vault_finalized_timestamp_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The L1 node of replica {{ $labels.instance }} has finalized no block for an hour."
      - alert: ArbiterL1WithdrawalsBlocked
        expr: max by (kind) (arbiter_l1_problem{kind!~"l1_unavailable|not_attached"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Roots do not reach the portal, or it does not pay: {{ $labels.kind }}."
      - alert: ArbiterL1Unavailable
        expr: min(arbiter_l1_problem{kind="l1_unavailable"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No replica has a current L1 node, so the portal's state is unknown."
      - alert: ArbiterNoReadyRelayer
        expr: >-
          absent(arbiter_ready{job="arbiter-relayer"} == 1)
          and on () (arbiter_l1_problem or up{job="arbiter-relayer"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No relayer could deliver a root to L1 now."
      - alert: ArbiterRelayerLowBalance
        expr: arbiter_relayer_balance_ether < 0.2
        labels: {severity: warning}
        annotations:
          summary: "Relayer {{ $labels.instance }} has less than 0.2 ETH."
      - alert: ArbiterNoReadyFinalizer
        expr: absent(arbiter_ready{job="arbiter-finalizer"} == 1) and on () up{job="arbiter-finalizer"}
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No finalizer is ready, so users must take their withdrawals through the portal themselves."
      - alert: ArbiterFinalizerLowFunds
        expr: arbiter_finalizer_balance_ether < 0.2 or arbiter_finalizer_daily_fee_ratio > 0.8
        labels: {severity: warning}
        annotations:
          summary: "Finalizer {{ $labels.instance }} has less than 0.2 ETH, or has spent 80% of its allowance for fees."
      - alert: ArbiterFinalizerBacklog
        expr: sum by (instance) (arbiter_finalizer_withdrawals{stage=~"unproven|payable"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Finalizer {{ $labels.instance }} has not caught up with the withdrawals for an hour."
