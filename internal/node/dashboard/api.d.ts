// The parts of the public API (docs/reference/api.md) that the dashboard reads. Only tsc uses this file.
declare namespace Api {
  /** A hex quantity, hash or address. */
  type Hex = string;
  type Page<T> = { items: T[]; next: Hex | null };
  type Genesis = Record<"chainId" | "blocksPerEpoch", Hex> & { anchorBlock?: Hex; vault?: object };
  type Parameters = Record<"windowMs" | "fallbackWindowMs" | "bond" | "maxExtraProposals" | "governorThreshold", Hex> &
    Record<"sequencer" | "custodian" | "treasury", Hex> &
    Record<"executors" | "vanguards" | "governors" | "bridges" | "monitors" | "guardians", Hex[]>;
  type PendingChange = { number: Hex; change: Parameters; effectiveMs: Hex };
  type Config = Record<"genesisHash" | "ruleVersion" | "configVersion", Hex> & {
    genesis: Genesis;
    parameters: Parameters;
    pendingChanges: PendingChange[];
  };
  type Member = {
    name: string;
    voter: boolean;
    nonVoting?: boolean;
    reachable: boolean;
    ready: boolean;
    appliedIndex: Hex;
  };
  type Status = Record<"name" | "version" | "leader" | "term", string> & {
    members: Member[] | null;
    rootCheck?: { problem?: string };
  };
  type Event = Record<"number" | "kind", string> &
    Partial<Record<"epoch" | "claimId" | "root" | "status" | "account", string>> & {
      claimIds?: Hex[];
      endorsed?: boolean;
    };
  type Ledger = Record<"deposited" | "held" | "paid" | "eliminatedCount", Hex>;
  type BridgeState = { open: boolean; paused: boolean; note?: string; deniedEpoch: Hex };
  type Summary = Record<"nowMs" | "sealedEpoch" | "resolvedEpoch" | "pendingClaimCount" | "eventCount", Hex> &
    Record<"payoutCount" | "releaseCount" | "configVersion" | "frozenUntilMs", Hex> & {
      ledger: Ledger;
      bridge: BridgeState;
    };
  type Account = Record<"address" | "balance" | "pendingProposals", Hex> & { eliminated: boolean };
  type Payout = Record<"number" | "source" | "recipient" | "amount", Hex> & { kind: string };
  type Payment = Record<"target" | "value", Hex>;
  type Log = { address: Hex; topics: Hex[]; data: Hex };
  type Release = Payment & Record<"number" | "withdrawalHash" | "epoch", Hex>;
  type Root = Record<"epoch" | "root" | "claimId" | "l2BlockNumber", Hex> & { signatures?: Hex[] };
  type Claim = Record<"id" | "parent" | "epoch" | "root" | "deadlineMs" | "fallbackDeadlineMs" | "backerCount", Hex> & {
    endorsed: boolean;
    status: string;
    proven: boolean;
    backers: Hex[] | null;
  };
  type EpochState = "unsealed" | "sealed" | "pending" | "disputed" | "blocked" | "resolved";
  type Epoch = Record<"epoch" | "l2BlockNumber" | "claimCount", Hex> & {
    state: EpochState;
    root: Hex | null;
    timeLeftMs: Hex | null;
    awaitsEndorsement: boolean;
    claims: Claim[];
  };
  type Elimination = Record<"number" | "account" | "epoch" | "claimId" | "forfeited" | "beneficiary", Hex>;
  type Receipt = Record<"segment" | "inputsRoot" | "preRoot" | "postRoot" | "signature", Hex>;
  type Evidence = Elimination & {
    proposal: { signature: Hex; propose: { checkpoints: Hex[] } };
    receipt?: Receipt;
    validity?: { claimId: Hex; receipts: Receipt[] };
  };
  type L1Status = Record<"portalBalance" | "withdrawalDelayMs" | "relayedEpoch", Hex> & {
    problems: Record<"kind" | "detail", string>[];
  };

  /** The result of each method, by its name without the "arbiter_" prefix. */
  interface Results {
    getConfig: Config;
    getStatus: Status;
    getSummary: Summary;
    getL1Status: L1Status | null;
    getRoot: Root | null;
    getRoots: Page<Root>;
    getEpoch: Epoch;
    getAccount: Account;
    getPayouts: Page<Payout>;
    getRelease: Release | null;
    getEvents: Page<Event>;
    getEpochs: Page<Epoch>;
    getClaim: Claim | null;
    getClaims: Page<Claim>;
    getEliminations: Page<Elimination>;
    getEvidence: Evidence | null;
  }

  type Services = { replicaUrls: string[] | null; hasBridge: boolean; hasRollup: boolean };
  type Bridge = { holdMs: Hex; haltCause?: string; notReadyCause?: string; control?: BridgeState } & Partial<
    Record<"lacksLaterRoot" | "paidOnL1" | "paysAutomatically", boolean> & { paidEpoch: Hex }
  >;
  type Schedule = Record<"finalizedBlock" | "blockIntervalNs", Hex>;
  type ListedWithdrawal = Payment &
    Record<"withdrawalHash" | "transactionHash" | "blockNumber", Hex> & {
      transfer?: { recipient: Hex; token?: Hex; tokenAmount?: Hex };
      paid: boolean | null;
    };
  type Hold = { holdLeftMs: Hex };

  type Interval = { startUnixMs: number; endUnixMs: number; open?: boolean };
  type Outage = Interval & { service: string; machine?: string; description: string };
  type Cause = { kind: string; machine?: string; durationMs: number };
  type EpochDelay = { epoch: number; delayMs: number; cause: Cause; criticalPath: string; complete: boolean };
  type Phase = Interval & { name: string; delayMs: number };
  type Proof = Interval & Record<"segment" | "tasks", number>;
  type Task = Record<"kind" | "machine" | "outcome", string> &
    Record<"segment" | "readyUnixMs" | "startUnixMs" | "dataUnixMs" | "endUnixMs" | "cpuMs", number>;
  type Timeline = EpochDelay & {
    replica: string;
    phases: Phase[];
    causes: Cause[];
    outages: Outage[];
    proofs: Proof[];
    tasks: Task[];
    omittedTasks: number;
  };
  type SlotCounts = Record<"slots" | "computing" | "waiting" | "idle", number>;
  type Machine = SlotCounts & { name: string; executor?: boolean; speed: number; state: string };
  type Fleet = SlotCounts &
    Record<"timeUnixMs" | "backlogCpuMs" | "backlogEndUnixMs" | "executors" | "workers" | "inactive", number> & {
      machines: Machine[];
    };

  /** The result of each route below /v1/ (internal/timeline/types.go). */
  interface Records {
    outages: Outage[];
    fleet: Fleet;
    timelines: EpochDelay[];
    /** The route is /v1/timelines/EPOCH. */
    timeline: Timeline;
  }

  /** The result of each route below /lookup/ (handler.go). */
  interface Lookups {
    services: Services;
    bridge: Bridge;
    hold: Hold | null;
    portal: { finalized: boolean; paid: boolean | null; replayable?: true; held?: true; timeLeftMs: Hex | null } | null;
    release: Release | null;
    withdrawal: { transactionHash: Hex } | null;
    withdrawals: Page<ListedWithdrawal>;
    schedule: Schedule;
    receipt: { blockNumber: Hex; status?: Hex; logs: Log[] } | null;
  }
}
