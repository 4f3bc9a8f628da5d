# promtool test rules deploy/prometheus/alerts_test.yml
# Each alert is absent while its series are healthy, and fires after they change.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_wrong_claim_time_left_seconds', values: _x10 90x20}
    alert_rule_test:
      - {alertname: ArbiterUnopposedWrongClaim, eval_time: 4m}
      - alertname: ArbiterUnopposedWrongClaim
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A wrong claim has no correct sibling and reaches its deadline in 1m 30s."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="wrong_root_resolved"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterWrongRootResolved, eval_time: 4m}
      - alertname: ArbiterWrongRootResolved
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: wrong_root_resolved}
            exp_annotations: {summary: "A resolved claim differs from the monitor's rollup node."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="epoch_stalled"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterEpochStalled, eval_time: 4m}
      - alertname: ArbiterEpochStalled
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: epoch_stalled}
            exp_annotations: {summary: "The oldest epoch is unresolved for longer than the window plus max_excess_delay."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="ledger_imbalance"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterLedgerImbalance, eval_time: 4m}
      - alertname: ArbiterLedgerImbalance
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: ledger_imbalance}
            exp_annotations: {summary: "The ledger's totals, deposits and payouts are inconsistent."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="replicas_disagree"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterReplicasDisagree, eval_time: 4m}
      - alertname: ArbiterReplicasDisagree
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: replicas_disagree}
            exp_annotations: {summary: "Two replicas reported different state for one log index or epoch."}

  - interval: 30s
    input_series:
      - {series: 'up{job="arbiter-executor",instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterServiceDown, eval_time: 4m}
      - alertname: ArbiterServiceDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: arbiter-executor, instance: a}
            exp_annotations: {summary: "arbiter-executor on a does not answer."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_ready{job="arbiter-rollup",instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterServiceNotReady, eval_time: 4m}
      - alertname: ArbiterServiceNotReady
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: arbiter-rollup, instance: a}
            exp_annotations: {summary: "arbiter-rollup on a is not ready. Its /readyz gives the cause."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_ready{job="arbiter-prover",instance="a"}', values: 1x9 0x20}
      - {series: 'arbiter_ready{job="arbiter-prover",instance="b"}', values: 0x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterNoReadyProver, eval_time: 4m}
      - alertname: ArbiterNoReadyProver
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No prover is ready, so a wrong root can resolve."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_ready{job="arbiter-monitor"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterNoReadyMonitor, eval_time: 4m}
      - alertname: ArbiterNoReadyMonitor
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No monitor is ready, so the settlement alerts are not current."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_replica_ready{replica="a"}', values: 1x9 1x20}
      - {series: 'arbiter_monitor_replica_ready{replica="b"}', values: 1x9 0x20}
      - {series: 'arbiter_monitor_replica_ready{replica="c"}', values: 0x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterQuorumLost, eval_time: 4m}
      - alertname: ArbiterQuorumLost
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No majority of the replicas answers the monitor."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_last_divergence_timestamp_seconds{instance="a"}', values: 0x9 300x20}
    alert_rule_test:
      - {alertname: ArbiterReplicaDiverged, eval_time: 4m}
      - alertname: ArbiterReplicaDiverged
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The state of replica a differed from that of a majority."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_last_recovery_timestamp_seconds{instance="a"}', values: 0x9 _x230 7200x200}
    alert_rule_test: # The replica returns after two hours, and has recovered before its first scrape.
      - {alertname: ArbiterReplicaRecovered, eval_time: 4m}
      - {alertname: ArbiterReplicaRecovered, eval_time: 3h1m}
      - alertname: ArbiterReplicaRecovered
        eval_time: 2h1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replica a replaced its data directory from its peers."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_leader_changes_total{instance="a"}', values: 1x9 6x20}
    alert_rule_test:
      - {alertname: ArbiterFrequentElections, eval_time: 4m}
      - alertname: ArbiterFrequentElections
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replica a has seen more than 3 leaders in 10 minutes."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_admission_overloaded_total{instance="a"}', values: 0x9 0+100x20}
    alert_rule_test:
      - {alertname: ArbiterOverloaded, eval_time: 4m}
      - alertname: ArbiterOverloaded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replica a keeps refusing requests as overloaded."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_prover_unusable_executors{instance="a"}', values: 0x9 2x20}
    alert_rule_test:
      - {alertname: ArbiterExecutorUnusable, eval_time: 4m}
      - alertname: ArbiterExecutorUnusable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Prover a cannot use 2 of its executors."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_executor_pending_cpu_seconds{instance="a"}', values: 24000x40}
      - {series: 'arbiter_executor_fleet_slots{instance="a"}', values: 1000x19 20x20}
    alert_rule_test:
      - {alertname: ArbiterProvingBacklog, eval_time: 9m}
      - alertname: ArbiterProvingBacklog
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The slots of executor a need 20m 0s for its jobs."}

  - interval: 1m
    input_series:
      - {series: 'arbiter_executor_penalized_workers{instance="a"}', values: 0 1 0 1 0 1 0 1 0 1}
      - {series: 'arbiter_executor_penalized_workers{instance="b"}', values: 0 0 1 0 0 0 0 0 0 0}
    alert_rule_test:
      - {alertname: ArbiterWorkersFailing, eval_time: 4m}
      - alertname: ArbiterWorkersFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Workers keep returning errors or wrong results to executor a."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_executor_workers{job="arbiter-executor",instance="a"}', values: 0x19 100x20}
      - {series: 'arbiter_executor_workers{job="arbiter-executor",instance="b"}', values: 0x19 95x20}
      - {series: 'arbiter_executor_workers{job="arbiter-executor",instance="c"}', values: 0x40}
    alert_rule_test:
      - {alertname: ArbiterWorkersDisconnected, eval_time: 9m}
      - alertname: ArbiterWorkersDisconnected
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, job: arbiter-executor, instance: c}
            exp_annotations: {summary: "Over a tenth of the workers does not reach executor c."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_prover_failures_total{instance="a",action="job"}', values: 0x9 0+5x20}
    alert_rule_test:
      - {alertname: ArbiterProverFailures, eval_time: 4m}
      - alertname: ArbiterProverFailures
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, action: job}
            exp_annotations: {summary: "Action job keeps failing on prover a."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_prover_held_proofs{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterProofsHeld, eval_time: 4m}
      - alertname: ArbiterProofsHeld
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Prover a holds proofs until its rollup node catches up."}

  - interval: 30s
    input_series:
      - {series: arbiter_replica_sealed_epoch, values: 1x119 2x400}
    alert_rule_test:
      - {alertname: ArbiterSealingStopped, eval_time: 2h30m}
      - alertname: ArbiterSealingStopped
        eval_time: 3h10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The sequencer has sealed no epoch for 2 hours."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_halted{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterBridgeHalted, eval_time: 4m}
      - alertname: ArbiterBridgeHalted
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The arbiter contradicts the record of bridge a."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_accepted_epoch{instance="a"}', values: 4x9 4x20}
      - {series: 'arbiter_replica_resolved_epoch', values: 4x9 5x20}
    alert_rule_test:
      - {alertname: ArbiterBridgeBehind, eval_time: 4m}
      - alertname: ArbiterBridgeBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Bridge a lacks a root that resolved over a minute ago."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="forged_proof"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterForgedProof, eval_time: 4m}
      - alertname: ArbiterForgedProof
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: forged_proof}
            exp_annotations: {summary: "A wrong claim is proven or a correct one convicted. An executor key may be stolen."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="wrong_claim_endorsed"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterWrongClaimEndorsed, eval_time: 4m}
      - alertname: ArbiterWrongClaimEndorsed
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: wrong_claim_endorsed}
            exp_annotations: {summary: "A vanguard backs a wrong claim, or has been eliminated and is not revoked."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="parameter_change_pending"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterParameterChangePending, eval_time: 4m}
      - alertname: ArbiterParameterChangePending
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: parameter_change_pending}
            exp_annotations: {summary: "A parameter change takes effect unless the governors cancel it."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="awaiting_endorsement"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterAwaitingEndorsement, eval_time: 4m}
      - alertname: ArbiterAwaitingEndorsement
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, alert: awaiting_endorsement}
            exp_annotations: {summary: "The oldest epoch waits for an endorsement or a validity proof."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="history_unverified"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterHistoryUnverified, eval_time: 4m}
      - alertname: ArbiterHistoryUnverified
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, alert: history_unverified}
            exp_annotations: {summary: "The monitor's rollup nodes have pruned epochs that it has never compared."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="vanguard_underfunded"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterVanguardUnderfunded, eval_time: 4m}
      - alertname: ArbiterVanguardUnderfunded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, alert: vanguard_underfunded}
            exp_annotations: {summary: "A vanguard's balance is below the current or the next bond."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="portal_changed"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterPortalChanged, eval_time: 4m}
      - alertname: ArbiterPortalChanged
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: portal_changed}
            exp_annotations: {summary: "The portal has another factory, game type or lockbox than the deployment uses."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_can_pause', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterNoMonitorCanPause, eval_time: 4m}
      - alertname: ArbiterNoMonitorCanPause
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No monitor can pause both the bridge and the L1 portal."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_fsync_seconds_bucket{instance="a",le="0.1"}', values: 0+10x9 90x20}
      - {series: 'arbiter_replica_fsync_seconds_bucket{instance="a",le="1"}', values: 0+10x30}
      - {series: 'arbiter_replica_fsync_seconds_bucket{instance="a",le="+Inf"}', values: 0+10x30}
    alert_rule_test:
      - {alertname: ArbiterSlowDisk, eval_time: 4m}
      - alertname: ArbiterSlowDisk
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The 99th percentile of fsync on replica a exceeds 250 ms."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_archive_age_seconds{instance="a"}', values: 0.4x9 30+30x20}
    alert_rule_test:
      - {alertname: ArbiterArchiveBehind, eval_time: 4m}
      - alertname: ArbiterArchiveBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Voter a has committed entries that it cannot confirm to be in the archive."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_archive_snapshot_age_seconds{instance="a"}', values: 3600x9 100000x20}
    alert_rule_test:
      - {alertname: ArbiterArchiveSnapshotOld, eval_time: 4m}
      - alertname: ArbiterArchiveSnapshotOld
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Voter a has seen no new snapshot in the archive for over a day."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_voters', values: 3x40}
      - {series: 'arbiter_archive_age_seconds', values: 0x9 stale}
    alert_rule_test:
      - {alertname: ArbiterNoArchive, eval_time: 4m}
      - alertname: ArbiterNoArchive
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No voter has an archive_url, so the loss of most disks loses everything since the last backup."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_disk_full{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterDiskFull, eval_time: 4m}
      - alertname: ArbiterDiskFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The disk of replica a is full."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_agent_underfunded{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterAgentUnderfunded, eval_time: 4m}
      - alertname: ArbiterAgentUnderfunded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The balance of agent a is below the current or the next bond."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_signer_up{instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterSignerUnavailable, eval_time: 4m}
      - alertname: ArbiterSignerUnavailable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The external signer of a fails or is slow."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_agent_unusable_rollup_nodes{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterRollupNodeUnusable, eval_time: 4m}
      - alertname: ArbiterRollupNodeUnusable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A rollup node of agent a fails, lags or is on another chain."}
  - interval: 30s
    input_series:
      - {series: 'arbiter_agent_dissenting_rollup_nodes{instance="a"}', values: 0x9 1 0x20}
    alert_rule_test:
      - {alertname: ArbiterRollupNodeDissents, eval_time: 4m}
      - alertname: ArbiterRollupNodeDissents
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A rollup node of agent a contradicts the other nodes or itself."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_monitor_alert{alert="bridge_paused"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterBridgePaused, eval_time: 4m}
      - alertname: ArbiterBridgePaused
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, alert: bridge_paused}
            exp_annotations: {summary: "The bridge is paused, or a guardian has denied a root."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_unreplicated_releases{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterReleasesUnreplicated, eval_time: 4m}
      - alertname: ArbiterReleasesUnreplicated
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Bridge a has the only record of some releases."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_held_releases{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterReleasesHeld, eval_time: 8m}
      - alertname: ArbiterReleasesHeld
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Bridge a holds releases that the arbiter already lists."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_overdue_epochs{instance="a"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: ArbiterPaymentsOverdue, eval_time: 14m}
      - alertname: ArbiterPaymentsOverdue
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Bridge a has not paid all withdrawals of an epoch whose hold has ended."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_bridge_unpaid_releases{instance="a"}', values: 0x9 1x20}
      - {series: 'arbiter_bridge_unpaid_payouts{instance="b"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterReleasesUnpaid, eval_time: 4m}
      - alertname: ArbiterReleasesUnpaid
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Bridge a refuses to pay releases or bond payouts that it cannot verify."}
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "Bridge b refuses to pay releases or bond payouts that it cannot verify."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_vault_finalized_timestamp_seconds{instance="a"}', values: -3300x30}
    alert_rule_test:
      - {alertname: ArbiterL1NodeStalled, eval_time: 4m}
      - alertname: ArbiterL1NodeStalled
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The L1 node of replica a has finalized no block for an hour."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_l1_problem{instance="a",kind="not_respected"}', values: 0x9 1x20}
      - {series: 'arbiter_l1_problem{instance="a",kind="l1_unavailable"}', values: 0x19 1x10}
      - {series: 'arbiter_l1_problem{instance="b",kind="l1_unavailable"}', values: 1x30}
      - {series: 'arbiter_ready{job="arbiter-relayer"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ArbiterL1WithdrawalsBlocked, eval_time: 4m}
      - alertname: ArbiterL1WithdrawalsBlocked
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, kind: not_respected}
            exp_annotations: {summary: "Roots do not reach the portal, or it does not pay: not_respected."}
      - {alertname: ArbiterL1Unavailable, eval_time: 9m}
      - alertname: ArbiterL1Unavailable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica has a current L1 node, so the portal's state is unknown."}
      - {alertname: ArbiterNoReadyRelayer, eval_time: 4m}
      - alertname: ArbiterNoReadyRelayer
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No relayer could deliver a root to L1 now."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_relayer_balance_ether{instance="a"}', values: 1x9 0.1x20}
    alert_rule_test:
      - {alertname: ArbiterRelayerLowBalance, eval_time: 4m}
      - alertname: ArbiterRelayerLowBalance
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Relayer a has less than 0.2 ETH."}

  - interval: 1m
    input_series:
      - {series: 'up{job="arbiter-finalizer", instance="a"}', values: 1x9 0x80}
      - {series: 'arbiter_ready{job="arbiter-finalizer", instance="a"}', values: 1x9 stale}
      - {series: 'arbiter_finalizer_balance_ether{instance="a"}', values: 1x9 0.1x20}
      - {series: 'arbiter_finalizer_daily_fee_ratio{instance="b"}', values: 0.5x9 0.9x20}
      - {series: 'arbiter_finalizer_withdrawals{instance="a", stage="delayed"}', values: 9x90}
      - {series: 'arbiter_finalizer_withdrawals{instance="a", stage="payable"}', values: 0x9 5x80}
    alert_rule_test:
      - {alertname: ArbiterNoReadyFinalizer, eval_time: 15m}
      - alertname: ArbiterNoReadyFinalizer
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No finalizer is ready, so users must take their withdrawals through the portal themselves."
      - {alertname: ArbiterFinalizerLowFunds, eval_time: 5m}
      - alertname: ArbiterFinalizerLowFunds
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Finalizer a has less than 0.2 ETH, or has spent 80% of its allowance for fees."}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "Finalizer b has less than 0.2 ETH, or has spent 80% of its allowance for fees."}
      - {alertname: ArbiterFinalizerBacklog, eval_time: 65m}
      - alertname: ArbiterFinalizerBacklog
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Finalizer a has not caught up with the withdrawals for an hour."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_replica_root_check_failing{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: ArbiterRootCheckFailing, eval_time: 5m}
      - alertname: ArbiterRootCheckFailing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Voter a has no rollup node, or that node is down or disagrees."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_rollup_sequencer{job="arbiter-rollup", instance="a"}', values: 1x9 stale}
      - {series: 'up{job="arbiter-rollup", instance="a"}', values: 1x9 0x9 stale}
    alert_rule_test:
      - {alertname: ArbiterNoSequencer, eval_time: 4m}
      - alertname: ArbiterNoSequencer
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No rollup node is the sequencer, so the chain has stopped."}
      # A deployment on an OP Stack chain has no such job.
      - {alertname: ArbiterNoSequencer, eval_time: 14m}

  - interval: 30s
    input_series:
      - {series: 'arbiter_rollup_sequencer{instance="a"}', values: 1x9 0x80}
      - {series: 'arbiter_rollup_sequencer{instance="b"}', values: 0x90}
      - {series: 'arbiter_rollup_voting{instance="a"}', values: 1x9 0x80}
    alert_rule_test:
      - {alertname: ArbiterNoSequencer, eval_time: 4m}
      - {alertname: ArbiterRollupNodeNotVoting, eval_time: 14m}
      - alertname: ArbiterNoSequencer
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No rollup node is the sequencer, so the chain has stopped."}
      - alertname: ArbiterRollupNodeNotVoting
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Rollup node a does not count toward a majority."}

  - interval: 30s
    input_series:
      - {series: 'arbiter_rollup_disagreement{instance="a", with="seals"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: ArbiterRollupNodeDisagrees, eval_time: 4m}
      - alertname: ArbiterRollupNodeDisagrees
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, with: seals}
            exp_annotations: {summary: "The chain of rollup node a contradicts the seals."}
