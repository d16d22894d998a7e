// The resident's page: switches between its views, and grants or revokes consent.

import { directory, fillNotice, getElement, operatorOrigins } from "./dom.js";
import { RequestError, ResidentClient, extractSeed } from "./resident_client.js";
import {
  downloadCertificate,
  downloadReceipt,
  hideRecord,
  showBackupLinks,
  showConsent,
  showContacts,
  showRecord,
} from "./resident_overview.js";
import { NOTICES, createRuleSummary, describeFailure } from "./resident_text.js";
import { fillEditor, readEditor } from "./rule_editor.js";

// The second tap of a double tap must not reach a button that the first one revealed.
const TAP_GUARD_MS = 500;
// The overview's first read covers this many of the consortium's jobs, so its cost does not grow.
const RECENT_JOB_COUNT = 10;
// Another device can change the consent, so a visible page reads it again after this delay.
const REFRESH_INTERVAL_MS = 20_000;
const MIN_REFRESH_DELAY_MS = 1000;
// The fields of a record that change with every entry of the ledger.
const POSITION_FIELDS = { commit_index: null, entry_hash: null, time_ms: null };

// Tells this browser's other tabs that the consent may have changed.
let changeChannel = null;

let client;
// The record on the overview, the one from which the editor was filled, and the rule under review.
let snapshot = null;
let editedSnapshot = null;
let reviewedRule = null;
// The rule version that an unconfirmed grant replaces. It may take effect until that version ends.
let unconfirmedGrantVersion = null;
let hasUnconfirmedRevocation = false;
// The commit index of the change that the result view reports, if any.
let resultIndex = null;
let currentViewId = null;
let isSending = false;
let refreshTimer;
// What the overview displays, as text, or null while it displays no record.
let displayedContent = null;
// A reply to an older read must not overwrite what a newer one shows.
let latestRead = null;

function showView(id) {
  const view = getElement((currentViewId = id));
  for (const each of document.querySelectorAll(".view")) each.hidden = each !== view;
  view.querySelector("[data-progress]")?.replaceChildren();
  view.classList.add("guarded");
  setTimeout(() => view.classList.remove("guarded"), TAP_GUARD_MS);
  view.querySelector("h2").focus({ preventScroll: true });
  scrollTo(0, 0);
  if (id === "overview") loadOverview();
  else scheduleRefresh();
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

function loadOverview() {
  editedSnapshot = displayedContent = null;
  hideRecord({ heading: "Loading your choices…", text: "" });
  getElement("reload").hidden = true;
  updateWithdrawal();
  refreshView();
}

// Without a current record, the resident can always withdraw.
function updateWithdrawal(record) {
  if (record?.is_revoked) hasUnconfirmedRevocation = false;
  if (record && record.version !== unconfirmedGrantVersion) unconfirmedGrantVersion = null;
  const hasUnconfirmedGrant = unconfirmedGrantVersion !== null;
  getElement("withdraw").hidden = Boolean(record?.is_revoked) && !hasUnconfirmedGrant;
  getElement("pending").hidden = !hasUnconfirmedRevocation && !hasUnconfirmedGrant;
  fillNotice("pending", hasUnconfirmedRevocation ? NOTICES.pending_revocation : NOTICES.pending_grant);
}

function scheduleRefresh() {
  const { rule, is_expired } = snapshot?.record ?? {};
  const awaitsExpiry = displayedContent && !is_expired && rule.expires_at_ms !== null;
  const delayMs = awaitsExpiry ? rule.expires_at_ms - client.getTimeMs() : Infinity;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(
    () => document.hidden || refreshView(),
    Math.max(MIN_REFRESH_DELAY_MS, Math.min(REFRESH_INTERVAL_MS, delayMs)),
  );
}

// Reads the record again if the current view states the resident's consent.
async function refreshView() {
  const viewId = currentViewId;
  if (viewId !== "overview" && !(viewId === "result" && resultIndex)) return;
  const read = (latestRead = readSnapshot());
  const [{ value, reason }] = await Promise.allSettled([read]);
  if (read !== latestRead || viewId !== currentViewId) return;
  if (viewId === "overview") showSnapshot(value, reason);
  else if (value && isResultOutdated(value.record)) showView("overview");
  scheduleRefresh();
}

const isResultOutdated = (record) =>
  record.changes[0]?.commit_index > resultIndex || (record.is_expired && !record.is_revoked);

// Keeps the focus and the expanded list of studies unless the record has changed.
function showSnapshot(value, error) {
  getElement("reload").hidden = !error;
  updateWithdrawal(value?.record);
  if (error) {
    const failure = error.isServiceDown ? NOTICES.service_down : NOTICES.unavailable;
    hideRecord(error.code === "unknown_resident" ? NOTICES.unknown_resident : failure);
    displayedContent = null;
    return;
  }
  snapshot = value;
  const content = JSON.stringify([{ ...value.record, ...POSITION_FIELDS }, value.choices]);
  if (content === displayedContent) showConsent(value.record);
  else showRecord(snapshot, client);
  displayedContent = content;
}

// Stops presenting the displayed consent as current until it has been read again.
function invalidateView() {
  if (document.hidden) return;
  if (currentViewId === "overview") {
    fillNotice("state", { heading: "Checking your choices…", text: "" });
    updateWithdrawal();
  }
  refreshView();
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
    isSending = isBusy;
    for (const button of document.querySelectorAll("button")) button.disabled = isBusy;
  };
  setBusy(true);
  showProgress("Sending. This takes at most 10 seconds…", "");
  try {
    const { notice, receipt, summary = [] } = await sendChange();
    unconfirmedGrantVersion = editedSnapshot = displayedContent = null;
    if (viewId === "withdrawal") hasUnconfirmedRevocation = false;
    resultIndex = receipt ? JSON.parse(receipt.statement).commit_index : null;
    fillNotice("outcome", notice);
    getElement("receipt-actions").hidden = !receipt;
    getElement("change-receipt").onclick = () => downloadReceipt(receipt);
    getElement("saved-rule").replaceChildren(...summary);
    showView("result");
  } catch (error) {
    if (error.code === "unconfirmed") {
      if (viewId === "withdrawal") hasUnconfirmedRevocation = true;
      else unconfirmedGrantVersion = editedSnapshot.record.version;
    }
    showProgress(describeFailure(error), "error");
  }
  setBusy(false);
  changeChannel?.postMessage(null);
}

function showLinkHelp(notice) {
  fillNotice("link-state", notice);
  showView("link-help");
}

function openPastedLink(event) {
  event.preventDefault();
  const encodedSeed = extractSeed(getElement("pasted-link").value);
  if (encodedSeed) location.assign(`/resident#${encodedSeed}`);
  else showLinkHelp(NOTICES.invalid_link);
}

function addHandlers() {
  addEventListener("popstate", ({ state }) => {
    // The outcome of a change appears in the view that sent it.
    if (isSending) history.pushState(currentViewId, "");
    else showView(state === "editor" && editedSnapshot ? "editor" : "overview");
  });
  document.onvisibilitychange = invalidateView;
  try {
    changeChannel = new BroadcastChannel("consent-changes");
    changeChannel.onmessage = invalidateView;
  } catch {
    // A browser that blocks storage has no channel, so its tabs rely on the other refreshes.
  }
  addEventListener("focus", refreshView);
  addEventListener("online", refreshView);
  getElement("certificate").onclick = downloadCertificate;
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
