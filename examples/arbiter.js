// A client for the arbiter's public API (docs/reference/api.md).

import { concat, createClient, getAddress, http, recoverTypedDataAddress, sha256, toHex } from "viem";
import { setTimeout } from "node:timers/promises";

const pollIntervalMs = 200;

const types = {
  Deposit: listFields({ sender: "address", depositId: "bytes32", account: "address", amount: "uint256" }),
  Propose: listFields({ sender: "address", claimId: "bytes32", nonce: "uint64" }),
  Withdraw: listFields({ sender: "address", version: "uint64" }),
  Root: listFields({ epoch: "uint64", l2BlockNumber: "uint64", root: "bytes32", claimId: "bytes32" }),
};

function listFields(typesByName) {
  return Object.entries(typesByName).map(([name, type]) => ({ name, type }));
}

/** Calls a JSON-RPC method. Each bigint in params is sent as a hex quantity. */
export function callMethod(client, method, ...params) {
  const encoded = JSON.stringify(params, (_, value) => (typeof value === "bigint" ? toHex(value) : value));
  return client.request({ method, params: JSON.parse(encoded) });
}

/** Returns error.data.reason of a refusal by the arbiter or the bridge. viem wraps it in errors of its own. */
export function getReason(error) {
  return error && (error.data?.reason ?? getReason(error.cause));
}

/** Polls getValue until it returns a truthy value, and returns that value. */
export async function waitUntil(getValue) {
  for (; ; await setTimeout(pollIntervalMs)) {
    const value = await getValue();
    if (value) return value;
  }
}

/** Repeats action while it fails with one of the reasons. */
export async function retryRefusals(reasons, action) {
  for (; ; await setTimeout(pollIntervalMs)) {
    try {
      return await action();
    } catch (error) {
      if (!reasons.includes(getReason(error))) throw error;
    }
  }
}

export class Arbiter {
  /** signers must come from a trusted source, not from the replica at url. Outside a devnet, so must genesisHash. */
  constructor({ url, chainId, genesisHash, signers }) {
    this.client = createClient({ transport: http(url) });
    this.domain = { name: "Arbiter", version: "1", chainId, salt: genesisHash };
    this.signers = signers.map((signer) => getAddress(signer));
  }

  /** Calls arbiter_<method>. Repeating any call is safe, because a submission takes effect only once. */
  callMethod(method, ...params) {
    const transientReasons = ["overloaded", "no_quorum", "recovering", "outcome_unknown"];
    return retryRefusals(transientReasons, () => callMethod(this.client, `arbiter_${method}`, ...params));
  }

  /** Throws unless a majority of the pinned signers has signed the root. */
  async verifyCertificate(root) {
    const recovered = await Promise.all(
      root.signatures.map((signature) =>
        recoverTypedDataAddress({ domain: this.domain, types, primaryType: "Root", message: root, signature }).catch(
          () => null,
        ),
      ),
    );
    const signerCount = this.signers.filter((signer) => recovered.includes(signer)).length;
    if (2 * signerCount <= this.signers.length) {
      throw new Error(
        `epoch ${BigInt(root.epoch)} is signed by ${signerCount} of ${this.signers.length} pinned signers`,
      );
    }
  }

  /**
   * Throws unless the root extends the claim parentId. Two forks of a chain can both have certificates.
   * @param {import("viem").Hex} parentId
   * @param {{epoch: import("viem").Hex, root: import("viem").Hex, claimId: import("viem").Hex}} root
   */
  async verifyLink(parentId, root) {
    const checkpoints = (await this.callMethod("getCheckpoints", root.claimId)) ?? [];
    if (checkpoints.at(-1) !== root.root || sha256(concat([parentId, ...checkpoints])) !== root.claimId) {
      throw new Error(`epoch ${BigInt(root.epoch)} does not extend claim ${parentId}`);
    }
  }

  /** Waits until the epoch has resolved, and returns its verified root. */
  async waitForRoot(epoch) {
    const root = await waitUntil(() => this.callMethod("getRoot", epoch));
    if (BigInt(root.epoch) !== epoch)
      throw new Error(`received the root of epoch ${BigInt(root.epoch)}, expected ${epoch}`);
    await this.verifyCertificate(root);
    return root;
  }

  submitDeposit(custodian, deposit) {
    return this.#signAndSubmit(custodian, "Deposit", deposit, { deposit });
  }

  submitProposal(proposer, { parent, checkpoints, nonce }) {
    const claimId = sha256(concat([parent, ...checkpoints]));
    return this.#signAndSubmit(proposer, "Propose", { claimId, nonce }, { propose: { parent, checkpoints, nonce } });
  }

  async withdrawBond(proposer) {
    const { version } = await this.callMethod("getAccount", proposer.address);
    return this.#signAndSubmit(proposer, "Withdraw", { version }, { withdraw: { version } });
  }

  async #signAndSubmit(account, primaryType, fields, body) {
    const sender = account.address;
    const signature = await account.signTypedData({
      domain: this.domain,
      types,
      primaryType,
      message: { sender, ...fields },
    });
    return this.callMethod("submit", { sender, signature, ...body });
  }
}
