// The status page. It asks every operator directly, so it needs no majority.

import { createElement, fillNotice, getElement, operatorOrigins, updateChildren } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
const TIMEOUT_MS = 2000;
const SIGN_IN_CODES = ["unauthenticated", "forbidden"];
const NOTICES = {
  healthy: { heading: "Healthy", text: "No action is needed.", kind: "success" },
  degraded: { heading: "Degraded", text: "Revocations are still committed.", kind: "warning" },
  down: { heading: "Down", text: "Revocations are refused and no job advances.", kind: "error" },
};
const NO_ANSWER_NOTICE = { ...NOTICES.down, text: "No operator answers this browser." };

const namesByOrigin = new Map();
const updateTimes = new Map();

// Moves a token from the fragment to the tab's storage, out of the address bar and of bookmarks.
function storeToken() {
  if (!location.hash) return;
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}

// Resolves to the document, to an error document, or to null.
const fetchDocument = (url, headers) =>
  fetch(url, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);

function showRows(id, rows) {
  // A narrow screen has no columns, and shows each cell's label instead.
  const headers = getElement(id).parentElement.querySelectorAll("th");
  function createCell(content, index) {
    const cell = createElement("td", {}, ...[content].flat().filter((each) => each !== ""));
    cell.dataset.label = headers[index].textContent;
    return cell;
  }
  updateChildren(getElement(id), rows.map((cells) => createElement("tr", {}, ...cells.map(createCell))));
  getElement(id).closest(".scroll").hidden = !rows.length;
}

const showText = (id, text) => updateChildren(getElement(id), text ? [text] : []);

const createBadge = (state) =>
  createElement("span", { className: `badge ${state}` }, state.replaceAll("_", " "));

const createClippedText = (text) => createElement("bdi", { className: "clipped", title: text }, text);

function createAge(timeMs, nowMs) {
  const seconds = Math.max(0, (nowMs - timeMs) / 1000);
  const units = [["days", 86_400], ["h", 3600], ["min", 60]];
  const [unit, size] = units.find(([, each]) => seconds >= 2 * each) ?? ["s", 1];
  const title = new Date(timeMs).toLocaleString();
  return createElement("span", { title }, `${Math.floor(seconds / size)} ${unit} ago`);
}

// Text between backticks is a command.
const createAction = (text) =>
  text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

function showHealth(source, probes) {
  const problems = [...(source?.health.problems ?? [])];
  for (const { origin, name, report } of probes) {
    if (report && report !== source) {
      // Each operator knows only its own certificate.
      problems.push(...(report.health?.problems ?? []).filter((p) => p.code === "certificate_expiring"));
    } else if (!report && !isKnownUnreachable(source, name)) {
      problems.push({
        cause: `${new URL(origin).host} does not answer this browser.`,
        action: "Check that operator, its certificate and this computer’s connection.",
      });
    }
  }
  const state = source?.health.state === "healthy" && problems.length ? "degraded" : source?.health.state;
  const notice = NOTICES[state] ?? NO_ANSWER_NOTICE;
  document.title = `${notice.heading}: choiceledger status`;
  fillNotice("health", notice);
  const items = problems.map(({ cause, action }) =>
    createElement("li", {}, createElement("strong", {}, cause), " ", ...createAction(action)),
  );
  updateChildren(getElement("problems"), items);
}

// name is undefined for a public address that has never answered this page.
function isKnownUnreachable(source, name) {
  const states = source?.operator_states ?? {};
  return (name ? [states[name]] : Object.values(states)).includes("unreachable");
}

function describeOperator({ origin, name = "", report }) {
  const { host } = new URL(origin);
  if (!report) return [name, createBadge("unreachable"), "", host, "", "", "", ""];
  const unreachable = Object.keys(report.members).filter(
    (member) => !report.reachable_operators.includes(member),
  );
  return [
    name,
    createBadge(report.operator_states?.[name] ?? "old_release"),
    report.role,
    host,
    report.term,
    report.commit_index,
    report.applied_index,
    report.recovery_detail || (unreachable.length ? `cannot reach ${unreachable.join(", ")}` : ""),
  ];
}

const describeJob = (job, nowMs) => [
  [createClippedText(job.name), createElement("small", {}, createClippedText(job.job_id))],
  createBadge(job.is_stalled ? "stalled" : job.state),
  [`${Math.floor(100 * job.progress)}%`, createElement("small", {}, `step ${job.step}`)],
  job.step ? createAge(job.updated_at_ms, nowMs) : "none",
  createClippedText(job.researcher),
  createClippedText(job.purpose),
  job.reason && createAction(job.reason),
];

const describeNode = (node, nowMs) => [
  createClippedText(node.name),
  createBadge(node.state),
  node.last_heard_ms === null ? "unknown" : createAge(node.last_heard_ms, nowMs),
  node.resident_count,
];

const describeFault = (fault, nowMs) => [
  createClippedText(fault.name),
  fault.fault_count,
  createAge(fault.time_ms, nowMs),
  fault.quarantine_end_ms === null ? "" : new Date(fault.quarantine_end_ms).toLocaleString(),
  fault.cause,
];

// A follower names its leader until an election, even if it no longer hears that operator.
const hasLeader = (source) => Boolean(source?.reachable_operators.includes(source.leader_name));

// An operator of an earlier release reports no is_fleet_known.
const isFleetKnown = (source) => hasLeader(source) && source.is_fleet_known !== false;

function showCounts(source) {
  const stoppable = hasLeader(source) && source.health.stoppable_operators.join(", ");
  showText(
    "stoppable",
    stoppable ? `Safe to stop now: any one of ${stoppable}.` : "It is not safe to stop any operator now.",
  );
  const nodeCounts = isFleetKnown(source)
    ? `${source.ready_node_count} of ${source.registered_node_count} nodes are online through ` +
      `${source.relay_count} relays. They hold ${source.ready_resident_count} of ` +
      `${source.resident_count} residents.`
    : "Unknown, until a leader reports which nodes are online.";
  showText("node-counts", nodeCounts);
  const counts = Object.entries({
    stalled: source?.stalled_job_count,
    queued: source?.queued_job_count,
    ...source?.job_counts,
  });
  const texts = counts.filter(([, count]) => count).map(([state, count]) => `${count} ${state}`);
  showText("job-counts", source ? `${texts.join(", ") || "None"}.` : "Unknown.");
}

// Keeps the previous rows, with their age, if no operator supplies new ones.
async function updateTable(id, describeItem, sourceProbe) {
  const { token } = sessionStorage;
  // Only the page's own operator receives a browser's client certificate.
  const url = `${token ? sourceProbe?.origin : ""}/v1/status/${id}`;
  const reply = sourceProbe && (await fetchDocument(url, token && { Authorization: `Bearer ${token}` }));
  if (Array.isArray(reply)) {
    showRows(id, reply.map((item) => describeItem(item, sourceProbe.report.time_ms)));
    updateTimes.set(id, new Date().toLocaleTimeString());
  }
  const isStale = !Array.isArray(reply) && updateTimes.has(id);
  showText(`${id}-age`, isStale && `Not updated since ${updateTimes.get(id)}.`);
  return SIGN_IN_CODES.includes(reply?.error?.code) ? reply.error : null;
}

async function probeOperator(origin) {
  const reply = await fetchDocument(`${origin}/v1/status`);
  const report = reply?.error ? null : reply;
  for (const [name, address] of Object.entries(report?.members ?? {})) {
    namesByOrigin.set(new URL(`https://${address}`).origin, name);
  }
  if (report) namesByOrigin.set(origin, report.name);
  return { origin, report };
}

// The latest term's leader comes first, and otherwise the most advanced operator.
const compareProbes = ({ report: a }, { report: b }) =>
  b.term - a.term ||
  (b.role === "leader") - (a.role === "leader") ||
  Boolean(b.leader_name) - Boolean(a.leader_name) ||
  b.applied_index - a.applied_index;

async function updatePage() {
  let probes = await Promise.all(operatorOrigins.map(probeOperator));
  if (probes.some(({ report }) => !report)) {
    // The other reports may predate the timeout of a frozen operator.
    probes = await Promise.all(probes.map((each) => (each.report ? probeOperator(each.origin) : each)));
  }
  if (!probes.some(({ origin, report }) => report || origin === location.origin)) {
    probes.push(await probeOperator(location.origin));
  }
  for (const probe of probes) probe.name = namesByOrigin.get(probe.origin);
  const [sourceProbe] = probes.filter(({ report }) => report?.health).sort(compareProbes);
  showHealth(sourceProbe?.report, probes);
  showCounts(sourceProbe?.report);
  showRows("operators", probes.map(describeOperator));
  const [error] = await Promise.all([
    updateTable("jobs", describeJob, sourceProbe),
    updateTable("nodes", describeNode, isFleetKnown(sourceProbe?.report) ? sourceProbe : null),
    updateTable("faults", describeFault, sourceProbe),
  ]);
  getElement("sign-in").hidden = !error;
  showText("sign-in-error", error && sessionStorage.token && `Signing in failed: ${error.message}.`);
  setTimeout(updatePage, POLL_INTERVAL_MS);
}

addEventListener("hashchange", storeToken);
storeToken();
updatePage();
