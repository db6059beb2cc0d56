// The cluster's health: a summary in the header and a table of the nodes.

import { poll, requestJson } from "./api.js";
import {
  createBadge,
  createElement,
  getElement,
  updateChildren,
  updateDefinitions,
  updateText,
} from "./dom.js";

function showSummary(text, health) {
  updateText(getElement("cluster-summary"), `Cluster: ${text}`);
  getElement("cluster-summary").dataset.health = health;
}

function createNodeRow(node, cluster) {
  const role = node.id === cluster.coordinator_id ? " (coordinator)" : "";
  const values = [
    `${node.id}${role}`,
    createBadge(node.state),
    node.machine,
    node.peer_address,
    node.http_address,
  ];
  const cells = values.map((value) => createElement("td", {}, value));
  return createElement("tr", {}, cells);
}

function showCluster(cluster) {
  const upCount = cluster.nodes.filter((node) => node.state === "up").length;
  const nodeRatio = `${upCount} of ${cluster.nodes.length}`;
  const availableHealth = upCount === cluster.nodes.length ? "healthy" : "degraded";
  const health = cluster.is_healthy ? availableHealth : "unavailable";
  showSummary(`${health}, ${nodeRatio} up`, health);
  updateText(
    getElement("cluster-error"),
    cluster.is_healthy ? "" : "This node has not caught up or does not reach a majority.",
  );
  updateDefinitions(getElement("cluster-figures"), [
    ["Nodes up", nodeRatio],
    ["Coordinator", cluster.coordinator_id ?? "none"],
    ["As seen by node", cluster.node_id],
    ["Version", cluster.version],
  ]);
  updateChildren(
    getElement("node-rows"),
    cluster.nodes.map((node) => createNodeRow(node, cluster)),
  );
}

function showError(error) {
  showSummary("unknown", "unavailable");
  updateText(getElement("cluster-error"), error.message);
  getElement("cluster-figures").replaceChildren();
  getElement("node-rows").replaceChildren();
}

export function watchCluster(signal) {
  const update = async () => showCluster(await requestJson("v1/cluster", { signal }));
  poll({ signal, intervalMs: 2000, update, showError });
}
