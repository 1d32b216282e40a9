import { listNodes } from "./cluster-panel.js";

const MAX_LISTED_NAME_COUNT = 8;

function formatNames(nodes) {
  const names = nodes.slice(0, MAX_LISTED_NAME_COUNT).map((node) => node.id).join(", ");
  return nodes.length > MAX_LISTED_NAME_COUNT ? `${names} and ${nodes.length - MAX_LISTED_NAME_COUNT} more` : names;
}

/** Returns [status, title, text] for the failed racks, and for the failed nodes of other racks. */
export function listClusterAlerts(cluster) {
  const [rackTexts, nodeTexts] = [[], []];
  const members = listNodes(cluster).filter((node) => node.status !== "left");
  for (const [rack, nodes] of Map.groupBy(members, (node) => node.rack)) {
    const failedNodes = nodes.filter((node) => node.status === "failed");
    if (failedNodes.length === nodes.length) rackTexts.push(`${rack} (${formatNames(nodes)})`);
    else if (failedNodes.length > 0) nodeTexts.push(`${formatNames(failedNodes)} in ${rack}`);
  }
  return [["Rack down", rackTexts], ["Node down", nodeTexts]]
    .filter(([, texts]) => texts.length > 0)
    .map(([title, texts]) => ["failed", title, `${texts.join("; ")}.`]);
}

/** Explains why status requests fail. `brokers` is null if no gateway answers at all. */
export function createOutageAlert(brokers, ageText, errorText) {
  if (brokers === null) {
    return ["stale", "Stale", `No gateway has answered for ${ageText}, so this page is out of date. ${errorText}`];
  }
  const failedBrokers = brokers.filter((broker) => !broker.live);
  const text = `A gateway answers, but has not read the log for ${ageText}, so this page is out of date.`;
  return failedBrokers.length > 0
    ? ["failed", "Log unavailable", `Brokers down or unreachable: ${formatNames(failedBrokers)}. ${text}`]
    : ["stale", "Stale", `${text} It may be starting.`];
}
