// The resident's page: switches between its views, and grants or revokes consent.

import { directory, fillNotice, getElement, operatorOrigins } from "./dom.js";
import { RequestError, ResidentClient, extractSeed } from "./resident_client.js";
import {
  downloadReceipt,
  hideRecord,
  showBackupLinks,
  showContacts,
  showRecord,
} from "./resident_overview.js";
import { NOTICES, createRuleSummary, describeFailure } from "./resident_text.js";
import { fillEditor, readEditor } from "./rule_editor.js";

// The second tap of a double tap must not reach a button that the first one revealed.
const TAP_GUARD_MS = 500;
// The overview covers this many of the consortium's jobs, so its cost does not grow over the years.
const RECENT_JOB_COUNT = 10;

let client;
// The record on the overview, the one from which the editor was filled, and the rule under review.
let snapshot = null;
let editedSnapshot = null;
let reviewedRule = null;
// An unconfirmed grant may take effect later, unless a revocation advances the rule's version first.
let hasUnconfirmedChange = false;
// A reply to an older read must not overwrite what a newer one shows.
let latestRead = null;

function showView(id) {
  const view = getElement(id);
  for (const each of document.querySelectorAll(".view")) each.hidden = each !== view;
  view.querySelector("[data-progress]")?.replaceChildren();
  view.classList.add("guarded");
  setTimeout(() => view.classList.remove("guarded"), TAP_GUARD_MS);
  view.querySelector("h2").focus({ preventScroll: true });
  scrollTo(0, 0);
  if (id === "overview") loadOverview();
}

function navigateToView(id) {
  history.pushState(id, "");
  showView(id);
}

async function readSnapshot() {
  for (;;) {
    const [receipt, choices] = await Promise.all([
      client.readRecord({ job_count: RECENT_JOB_COUNT }),
      client.readChoices(),
    ]);
    const record = JSON.parse(receipt.statement);
    if (!record.changes) throw new RequestError("refused", "the operator runs an earlier release");
    if (record.version === choices.rule_version) return { record, choices };
  }
}

async function loadOverview() {
  const read = (latestRead = readSnapshot());
  editedSnapshot = null;
  hideRecord({ heading: "Loading your choices…", text: "" });
  // Withdrawing must not depend on the record having loaded.
  getElement("withdraw").hidden = false;
  getElement("reload").hidden = true;
  const [{ value, reason }] = await Promise.allSettled([read]);
  if (read !== latestRead) return;
  if (reason) {
    const failure = reason.isServiceDown ? NOTICES.service_down : NOTICES.unavailable;
    hideRecord(reason.code === "unknown_resident" ? NOTICES.unknown_resident : failure);
    getElement("reload").hidden = false;
    return;
  }
  snapshot = value;
  showRecord(snapshot, client);
  getElement("withdraw").hidden = snapshot.record.is_revoked && !hasUnconfirmedChange;
}

async function saveRule(rule, { record, choices }) {
  if ((rule.expires_at_ms ?? Infinity) <= client.getTimeMs()) throw new RequestError("expired_rule");
  const saved = { notice: NOTICES.saved, summary: createRuleSummary(rule, choices) };
  try {
    return { ...saved, receipt: await client.grantConsent(rule, record.version) };
  } catch (error) {
    if (error.code !== "version_conflict") throw error;
  }
  // The conflicting change may be an earlier attempt whose reply was lost.
  try {
    const current = JSON.parse((await client.readRecord({ job_count: 0 })).statement);
    const fields = Object.keys(rule);
    if (current.is_revoked || JSON.stringify(current.rule, fields) !== JSON.stringify(rule, fields)) {
      return { notice: NOTICES.version_conflict };
    }
    return { ...saved, receipt: await client.readReceipt(current.changes[0].commit_index) };
  } catch {
    throw new RequestError("unconfirmed");
  }
}

async function revokeConsent() {
  try {
    const receipt = await client.revokeConsent();
    if (JSON.parse(receipt.statement).resident_id !== null) return { notice: NOTICES.revoked, receipt };
  } catch (error) {
    if (error.code !== "unknown_resident") throw error;
  }
  return { notice: NOTICES.nothing_revoked };
}

// Shows the result of sendChange, or else its failure beside the button that repeats it.
async function submitChange(viewId, sendChange) {
  const progress = getElement(viewId).querySelector("[data-progress]");
  const showProgress = (textContent, kind) =>
    Object.assign(progress, { textContent, className: `notice ${kind}` }).focus();
  const setBusy = (isBusy) => {
    for (const button of document.querySelectorAll("button")) button.disabled = isBusy;
  };
  setBusy(true);
  showProgress("Sending. This takes at most 10 seconds…", "");
  try {
    const { notice, receipt, summary = [] } = await sendChange();
    hasUnconfirmedChange = false;
    editedSnapshot = null;
    fillNotice("outcome", notice);
    getElement("receipt-actions").hidden = !receipt;
    getElement("change-receipt").onclick = () => downloadReceipt(receipt);
    getElement("saved-rule").replaceChildren(...summary);
    showView("result");
  } catch (error) {
    hasUnconfirmedChange ||= error.code === "unconfirmed";
    showProgress(describeFailure(error), "error");
  }
  setBusy(false);
}

function showLinkHelp(notice) {
  fillNotice("link-state", notice);
  showView("link-help");
}

function openPastedLink(event) {
  event.preventDefault();
  // A mail program may have broken the link over two lines.
  const encodedSeed = extractSeed(getElement("pasted-link").value.replace(/\s/g, ""));
  if (encodedSeed) location.assign(`/resident#${encodedSeed}`);
  else showLinkHelp(NOTICES.invalid_link);
}

function addHandlers() {
  addEventListener("popstate", ({ state }) =>
    showView(state === "editor" && editedSnapshot ? "editor" : "overview"),
  );
  for (const button of document.querySelectorAll("[data-view]")) {
    button.onclick = () => navigateToView(button.dataset.view);
  }
  getElement("reload").onclick = () => showView("overview");
  getElement("withdraw").onclick = () => navigateToView("withdrawal");
  getElement("revoke").onclick = () => submitChange("withdrawal", revokeConsent);
  getElement("edit").onclick = () => {
    editedSnapshot = snapshot;
    fillEditor(snapshot.record.rule, snapshot.choices, client.getTimeMs());
    navigateToView("editor");
  };
  getElement("editor").onsubmit = (event) => {
    event.preventDefault();
    reviewedRule = readEditor(editedSnapshot.record.rule, client.getTimeMs());
    if (!reviewedRule) return;
    const summary = createRuleSummary(reviewedRule, editedSnapshot.choices);
    getElement("reviewed-rule").replaceChildren(...summary);
    navigateToView("review");
  };
  getElement("save").onclick = () =>
    submitChange("review", () => saveRule(reviewedRule, editedSnapshot));
}

async function startPage() {
  // Opening another resident's link in the same tab changes only the fragment.
  addEventListener("hashchange", () => location.reload());
  getElement("link-help").onsubmit = openPastedLink;
  showContacts();
  const encodedSeed = extractSeed(location.href);
  if (!encodedSeed) {
    const isHomePage = location.pathname === "/" && !location.hash;
    showLinkHelp(isHomePage ? NOTICES.missing_link : NOTICES.invalid_link);
    return;
  }
  history.replaceState(null, "", `/resident#${encodedSeed}`);
  try {
    const origins = [location.origin, ...operatorOrigins];
    client = await ResidentClient.create(encodedSeed, directory.ledger_id, origins);
  } catch {
    showLinkHelp(NOTICES.unsupported_browser);
    return;
  }
  addHandlers();
  showBackupLinks(encodedSeed);
  showView("overview");
  registerWorker();
}

// Registration fails in some private windows, where the page works without the stored copy.
function registerWorker() {
  const rules = { createScriptURL: () => "/worker.js" };
  const policy = globalThis.trustedTypes?.createPolicy("worker", rules) ?? rules;
  navigator.serviceWorker
    ?.register(policy.createScriptURL(""), { scope: "/resident" })
    .catch(() => {});
}

startPage();
