// Usage: node follow-roots.js DEVNET_DIR [LAST_EPOCH]
// Subscribes to the resolved roots from epoch 1, and verifies each certificate and each link to the previous root.

import { Readable } from "node:stream";
import { createClient, toHex, webSocket } from "viem";
import { arbiter, arbiterUrl } from "./devnet.js";

const lastEpoch = Number(process.argv[3] ?? Infinity);
// viem's reconnection would subscribe from epoch 1 again. To resume, subscribe from nextEpoch.
const { transport } = createClient({ transport: webSocket(arbiterUrl.replace(/^http/, "ws"), { reconnect: false }) });
const roots = new Readable({ objectMode: true, read() {} });

let nextEpoch = 1;
let parentId = arbiter.domain.salt; // The genesis hash is the claim ID of epoch 0.
await transport.subscribe({
  params: ["roots", toHex(nextEpoch)],
  onData: ({ result }) => roots.push(result),
  onError: (error) => roots.destroy(error),
});
for await (const root of roots) {
  if (Number(root.epoch) !== nextEpoch) throw new Error(`received epoch ${Number(root.epoch)}, expected ${nextEpoch}`);
  await arbiter.verifyCertificate(root);
  await arbiter.verifyLink(parentId, root);
  parentId = root.claimId;
  console.log(`epoch ${nextEpoch}: verified root ${root.root}`);
  if (nextEpoch++ >= lastEpoch) break;
}
(await transport.getRpcClient()).close();
