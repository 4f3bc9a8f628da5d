// Geometry of the claim tree: one column per epoch, and one row per claim that the API lists for it.

const minColumnWidth = 190;
const maxNodeWidth = 190;
const labelHeight = 32;
const nodeHeight = 50;
const rowHeight = 58;

/**
 * @typedef {{ left: number, top: number, width: number, height: number }} Box
 *
 * @typedef {object} TreeNode
 * @property {"resolved" | "claim" | "omitted" | "empty"} kind An omitted node represents all unlisted claims.
 * @property {Api.Epoch} epoch
 * @property {Api.Claim} [claim]
 * @property {TreeNode} [parent]
 * @property {Box} box
 */

/** @param {number} width in pixels */
export function countColumns(width) {
  return Math.max(2, Math.floor(width / minColumnWidth));
}

/** @param {Api.Epoch[]} epochs consecutive @param {number} width in pixels */
export function computeLayout(epochs, width) {
  const gapCount = Math.max(1, epochs.length - 1);
  const minGap = Math.min(48, width / 12);
  const nodeWidth = Math.floor(Math.min(maxNodeWidth, (width - gapCount * minGap) / (gapCount + 1)));
  const columnWidth = Math.floor(Math.min(1.6 * nodeWidth, (width - nodeWidth) / gapCount));
  /** @type {TreeNode[]} */
  let previous = [];
  const columns = epochs.map((epoch, columnIndex) => {
    const labelBox = { left: columnIndex * columnWidth, top: 4, width: nodeWidth, height: labelHeight };
    previous = listNodes(epoch, previous).map((node, rowIndex) => ({
      ...node,
      epoch,
      box: { ...labelBox, top: labelHeight + rowIndex * rowHeight, height: nodeHeight },
    }));
    return { epoch, labelBox, nodes: previous };
  });
  const rowCount = Math.max(1, ...columns.map((column) => column.nodes.length));
  return { columns, height: labelHeight + rowCount * rowHeight };
}

/**
 * Orders an epoch's nodes by their parents' rows, so that edges do not cross.
 * @param {Api.Epoch} epoch
 * @param {TreeNode[]} previous the nodes of the epoch before
 * @returns {Omit<TreeNode, "epoch" | "box">[]}
 */
function listNodes(epoch, previous) {
  const resolvedParent = previous.find((node) => node.kind === "resolved");
  if (epoch.state === "resolved") return [{ kind: "resolved", parent: resolvedParent }];
  if (epoch.claims.length === 0) return [{ kind: "empty" }];
  const unlistedParent = resolvedParent ?? previous.find((node) => node.kind === "omitted");
  /** @type {ReturnType<typeof listNodes>} */
  const nodes = epoch.claims.map((claim) => ({
    kind: "claim",
    claim,
    parent: previous.find((node) => node.claim?.id === claim.parent) ?? unlistedParent,
  }));
  nodes.sort((first, second) => (first.parent?.box.top ?? 0) - (second.parent?.box.top ?? 0));
  if (Number(epoch.claimCount) > nodes.length) {
    nodes.push({ kind: "omitted", parent: previous.length === 1 ? previous[0] : undefined });
  }
  return nodes;
}

/** Returns the SVG path from a parent to its child. @param {Box} parent @param {Box} child */
export function computeEdgePath(parent, child) {
  const [startX, startY] = [parent.left + parent.width, parent.top + parent.height / 2];
  const [endX, endY] = [child.left, child.top + child.height / 2];
  const middleX = (startX + endX) / 2;
  return `M${startX} ${startY}C${middleX} ${startY} ${middleX} ${endY} ${endX} ${endY}`;
}
