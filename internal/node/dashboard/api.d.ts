// The parts of the public API (docs/api.md) that the dashboard reads. Only tsc uses this file.
declare namespace Api {
  /** A hex quantity, hash or address. */
  type Hex = string;
  type Page<T> = { items: T[]; next: Hex | null };
  type Genesis = Record<"chainId" | "blocksPerEpoch" | "blocksPerSegment" | "windowMs" | "bond", Hex>;
  type Config = { genesis: Genesis; genesisHash: Hex; signers: Hex[] };
  type Member = { name: string; signer: Hex; voter: boolean; reachable: boolean; ready: boolean; appliedIndex: Hex };
  type Status = { name: string; version: string; ready: boolean; detail?: string; leader: string; term: Hex; members: Member[] | null };
  type Ledger = Record<"deposited" | "held" | "paid" | "eliminatedCount", Hex>;
  type Summary = Record<"nowMs" | "sealedEpoch" | "resolvedEpoch" | "pendingClaimCount" | "eventCount" | "payoutCount", Hex> & { ledger: Ledger };
  type Root = Record<"epoch" | "root" | "claimId" | "l2BlockNumber", Hex> & { signatures?: Hex[] };
  type Claim = Record<"id" | "parent" | "epoch" | "root" | "deadlineMs" | "backerCount", Hex> & {
    status: string;
    proven: boolean;
    backers: Hex[] | null;
  };
  type EpochState = "unsealed" | "sealed" | "pending" | "disputed" | "blocked" | "resolved";
  type Epoch = Record<"epoch" | "l2BlockNumber" | "claimCount", Hex> & {
    state: EpochState;
    root: Hex | null;
    timeLeftMs: Hex | null;
    claims: Claim[];
  };
  type Elimination = Record<"number" | "account" | "epoch" | "claimId" | "forfeited" | "beneficiary", Hex>;
  type Receipt = Record<"segment" | "inputsRoot" | "preRoot" | "postRoot" | "signature", Hex>;
  type Evidence = Elimination & {
    proposal: { signature: Hex; propose: { checkpoints: Hex[] } };
    receipt?: Receipt;
    validity?: { claimId: Hex; receipts: Receipt[] };
  };

  /** The result of each method, by its name without the "arbiter_" prefix. */
  interface Results {
    getConfig: Config;
    getStatus: Status;
    getSummary: Summary;
    getRoot: Root | null;
    getRoots: Page<Root>;
    getRootForBlock: Epoch;
    getEpochs: Page<Epoch>;
    getClaim: Claim | null;
    getClaims: Page<Claim>;
    getEliminations: Page<Elimination>;
    getEvidence: Evidence | null;
  }
}
