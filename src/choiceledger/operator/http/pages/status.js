// The status page. It asks every operator directly, so it needs no majority.

import { createElement, directory, getElement } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
const TIMEOUT_MS = 2000;

const { addresses } = directory;
const namesByAddress = new Map();

async function fetchDocument(url) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    return { status: response.status, content: response.ok ? await response.json() : null };
  } catch {
    return { content: null };
  }
}

function createRow(...values) {
  return createElement("tr", {}, ...values.map((value) => createElement("td", {}, `${value}`)));
}

function describeOperator(report) {
  if (report.role === "recovering") return report.recovery_detail;
  const unreachable = Object.keys(report.members).filter(
    (name) => name !== report.name && !report.reachable_operators.includes(name),
  );
  return unreachable.length ? `cannot reach ${unreachable.join(", ")}` : "";
}

function createOperatorRow(address, report) {
  if (!report) {
    return createRow(namesByAddress.get(address) ?? "", address, "unreachable", "", "", "", "", "");
  }
  const { name, role, term, commit_index, applied_index } = report;
  const leader = report.leader_name ?? "none";
  const detail = describeOperator(report);
  return createRow(name, address, role, term, leader, commit_index, applied_index, detail);
}

function showSummary(text, kind) {
  const summary = getElement("summary");
  // A screen reader announces every write to a live region.
  if (summary.textContent !== text) summary.textContent = text;
  summary.className = `notice ${kind}`;
}

function showConsortium(reports) {
  const isLeader = (report) => report.role === "leader";
  const [source] = reports.toSorted(
    (a, b) => b.term - a.term || isLeader(b) - isLeader(a) || b.applied_index - a.applied_index,
  );
  if (!source) {
    showSummary("No operator is reachable from this browser.", "error");
    getElement("nodes").textContent = getElement("job-counts").textContent = "Unknown.";
    return;
  }
  const reachable = `${reports.length} of ${addresses.length} operators answer.`;
  const leader = source.leader_name;
  if (leader) showSummary(`${leader} is the leader. ${reachable}`, "success");
  else showSummary(`There is no leader, so nothing can be committed. ${reachable}`, "error");
  getElement("nodes").textContent = leader
    ? `${source.ready_node_count} of ${source.registered_node_count} nodes are online through ` +
      `${source.relay_count} relays. They hold ${source.ready_resident_count} of ` +
      `${source.resident_count} residents.`
    : `${source.registered_node_count} nodes are registered. Only a leader knows which are online.`;
  const counts = Object.entries(source.job_counts).map(([state, count]) => `${count} ${state}`);
  getElement("job-counts").textContent = `${counts.join(", ")}.`;
}

async function updateOperators() {
  const replies = await Promise.all(
    addresses.map((address) => fetchDocument(`https://${address}/v1/status`)),
  );
  const reports = replies.map((reply) => reply.content);
  reports.forEach((report, index) => {
    for (const [name, address] of Object.entries(report?.members ?? {})) {
      namesByAddress.set(address, name);
    }
    if (report) namesByAddress.set(addresses[index], report.name);
  });
  getElement("operators").replaceChildren(
    ...addresses.map((address, index) => createOperatorRow(address, reports[index])),
  );
  showConsortium(reports.filter(Boolean));
  setTimeout(updateOperators, POLL_INTERVAL_MS);
}

async function updateJobs() {
  const { status, content: jobs } = await fetchDocument("/v1/status/jobs");
  if (status === 401 || status === 403) {
    getElement("jobs-hint").hidden = false;
    return;
  }
  getElement("job-table").hidden = !jobs?.length;
  getElement("jobs").replaceChildren(
    ...(jobs ?? []).map((job) =>
      createRow(job.job_id, job.name, job.researcher, job.purpose, job.state, job.step, job.reason),
    ),
  );
  setTimeout(updateJobs, POLL_INTERVAL_MS);
}

updateOperators();
updateJobs();
