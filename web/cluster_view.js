// The cluster's health: a summary in the header, a table of the nodes, and links to other nodes
// while the serving one is unavailable.

import { poll, reportRecovery, requestJson } from "./common/api.js";
import {
  createBadge,
  createElement,
  createTableRow,
  getElement,
  updateChildren,
  updateDefinitions,
  updateText,
} from "./common/dom.js";

// The banner appears within the sum of these two, which must stay below 6 s.
const STATUS_INTERVAL_MS = 1000;
const STATUS_TIMEOUT_MS = 4000;
const MAX_SUGGESTED_NODE_COUNT = 5;

let lastCluster = { nodes: [] }; // The latest reply from /v1/cluster.
// The nodes that were up in the latest reply with a majority. A node without one can be cut off,
// and then reports healthy peers as down.
let lastUpNodes = null;

const createNodeLink = ({ http_address: address }) =>
  createElement("a", { href: `${location.protocol}//${address}/${location.hash}` }, address);

// `problem` is "" if the serving node is available.
function showHealth(health, summary, problem) {
  updateText(getElement("cluster-summary"), `Cluster: ${summary}`);
  getElement("cluster-summary").dataset.health = health;
  const links = (lastUpNodes ?? lastCluster.nodes)
    .filter((node) => node.id !== lastCluster.node_id)
    .slice(0, MAX_SUGGESTED_NODE_COUNT)
    .flatMap((node, index) => [index === 0 ? " Try another node: " : ", ", createNodeLink(node)]);
  updateChildren(getElement("cluster-error"), problem ? [problem, ...links] : []);
}

function showNodes({ nodes, workers = [], coordinator_id: coordinatorId }) {
  const createRow = (node) =>
    createTableRow([
      node.id === coordinatorId ? `${node.id} (coordinator)` : node.id,
      createBadge(node.state),
      node.machine,
      node.peer_address,
      createNodeLink(node),
    ]);
  const createWorkerRow = ({ id, address }) =>
    createTableRow([`${id} (worker)`, createBadge("up"), "", address, ""]);
  updateChildren(getElement("node-rows"), [
    ...nodes.map(createRow),
    ...workers.map(createWorkerRow),
  ]);
}

function showCluster(cluster) {
  if (cluster.is_healthy && lastCluster.is_healthy === false) reportRecovery();
  lastCluster = cluster;
  // The style sheet hides what the role does not allow.
  document.body.dataset.role = cluster.token.role;
  const upNodes = cluster.nodes.filter((node) => node.state === "up");
  const upCount = upNodes.length;
  if (2 * upCount > cluster.nodes.length) lastUpNodes = upNodes;
  const nodeRatio = `${upCount} of ${cluster.nodes.length}`;
  const availableHealth = upCount === cluster.nodes.length ? "healthy" : "degraded";
  const health = cluster.is_healthy ? availableHealth : "unavailable";
  const problem = "This node has not caught up or does not reach a majority.";
  showHealth(health, `${health}, ${nodeRatio} up`, cluster.is_healthy ? "" : problem);
  updateDefinitions(getElement("cluster-figures"), [
    ["Nodes up", nodeRatio],
    ["Workers", cluster.workers?.length],
    ["Coordinator", cluster.coordinator_id ?? "none"],
    ["As seen by node", cluster.node_id],
    ["Version", cluster.version],
    ["Token", `${cluster.token.name} (${cluster.token.role})`],
  ]);
  showNodes(cluster);
}

function showError(error) {
  showHealth("unavailable", "unknown", error.message);
  getElement("cluster-figures").replaceChildren();
  showNodes({ nodes: lastCluster.nodes.map((node) => ({ ...node, state: "unknown" })) });
}

// Calls `handleToken({name, role})` after each reply.
export function watchCluster(signal, handleToken = () => {}) {
  signal.addEventListener("abort", () => getElement("cluster-error").replaceChildren());
  const options = { signal, timeoutMs: STATUS_TIMEOUT_MS };
  const update = async () => {
    const cluster = await requestJson("v1/cluster", options);
    showCluster(cluster);
    handleToken(cluster.token);
  };
  poll({ signal, intervalMs: STATUS_INTERVAL_MS, update, showError });
}
