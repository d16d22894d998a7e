// The resident's page: switches between its views, and grants or revokes consent.
//
// The overview and the result view state a consent only from a read that began after the latest
// event that may have outdated it. A receipt is no such read: another change may have followed it.

import { directory, fillNotice, getElement, operatorOrigins } from "./dom.js";
import {
  readPendingChanges,
  resolvePendingChanges,
  setPendingOwner,
  updatePendingChanges,
} from "./pending_changes.js";
import { REQUEST_TIMEOUT_MS, RequestError, ResidentClient, extractSeed } from "./resident_client.js";
import {
  downloadCertificate,
  downloadReceipt,
  hideRecord,
  showBackupLinks,
  showConsent,
  showContacts,
  showRecord,
} from "./resident_overview.js";
import {
  NOTICES,
  createRuleSummary,
  describeFailure,
  describeIncrease,
  describeReplacedLink,
} from "./resident_text.js";
import { fillEditor, readEditor } from "./rule_editor.js";

// The second tap of a double tap must not reach a button that the first one revealed.
const TAP_GUARD_MS = 500;
// The overview's first read covers this many of the consortium's jobs, so its cost does not grow.
const RECENT_JOB_COUNT = 10;
// Another device can change the consent, so a visible page reads it again after this delay.
const REFRESH_INTERVAL_MS = 20_000;
const MIN_REFRESH_DELAY_MS = 1000;
// An older read states nothing, as after the device has slept.
const MAX_READ_AGE_MS = 30_000;
// The fields of a record that change with every entry of the ledger.
const POSITION_FIELDS = { commit_index: null, entry_hash: null, time_ms: null };

// Tells this browser's other tabs that a change is being sent (true), or has ended (false).
let changeChannel = null;

let client;
// The record on the overview, the one from which the editor was filled, and the rule under review.
let snapshot = null;
let editedSnapshot = null;
let reviewedRule = null;
// The notice of the result view, and the commit index of the change that it reports, if any.
let result = null;
// When the read behind the stated consent began, by the device's clock, or null if none is stated.
let readTimeMs = null;
// Until then, a change from another tab can take effect at any moment.
let otherTabDeadlineMs = 0;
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
  else invalidateView();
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
    if (record.version === choices.rule_version) return { record, choices };
  }
}

function loadOverview() {
  readTimeMs = displayedContent = null;
  hideRecord({ heading: "Loading your choices…", text: "" });
  getElement("reload").hidden = true;
  updateWithdrawal();
  refreshView();
}

// Without a current record, the resident can always withdraw.
function updateWithdrawal(record) {
  const { revocationTimeMs, grantVersion } = readPendingChanges();
  const hasPendingRevocation = revocationTimeMs !== undefined && !record?.is_revoked;
  const hasPendingGrant = grantVersion !== undefined;
  getElement("withdraw").hidden = Boolean(record?.is_revoked) && !hasPendingGrant;
  getElement("pending").hidden = !hasPendingRevocation && !hasPendingGrant;
  fillNotice("pending", hasPendingRevocation ? NOTICES.pending_revocation : NOTICES.pending_grant);
}

function scheduleRefresh() {
  const { rule, is_expired } = snapshot?.record ?? {};
  const awaitsExpiry = readTimeMs !== null && !is_expired && rule.expires_at_ms !== null;
  const expiryDelayMs = awaitsExpiry ? rule.expires_at_ms - client.getTimeMs() : Infinity;
  const delayMs = Date.now() < otherTabDeadlineMs ? 0 : expiryDelayMs;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(
    () => document.hidden || refreshView(),
    Math.max(MIN_REFRESH_DELAY_MS, Math.min(REFRESH_INTERVAL_MS, delayMs)),
  );
}

const statesConsent = () => currentViewId === "overview" || (currentViewId === "result" && result.index);

// Reads the record again if the current view states the resident's consent.
async function refreshView() {
  if (!statesConsent()) return;
  const [startMs, read] = [Date.now(), (latestRead = readSnapshot())];
  const [{ value, reason }] = await Promise.allSettled([read]);
  if (read !== latestRead) return;
  readTimeMs = value ? startMs : null;
  if (value) {
    snapshot = value;
    resolvePendingChanges(value.record);
    if (value.record.version !== editedSnapshot?.record.version) editedSnapshot = null;
  }
  document.body.classList.toggle("unconfirmed", !value);
  scheduleRefresh();
  if (currentViewId === "overview") showSnapshot(value, reason);
  else if (value && !isResultCurrent(value.record)) showView("overview");
  else fillNotice("outcome", value ? result.notice : NOTICES.unchecked_result);
}

const isResultCurrent = (record) =>
  record.changes[0]?.commit_index === result.index &&
  (record.is_revoked || !(record.is_expired || record.is_erased));

// Keeps the focus and the expanded list of studies unless the record has changed.
function showSnapshot(value, error) {
  getElement("reload").hidden = !error;
  updateWithdrawal(value?.record);
  if (error) {
    const failure = error.isServiceDown ? NOTICES.service_down : NOTICES.unavailable;
    const notices = { unknown_resident: NOTICES.unknown_resident, link_replaced: describeReplacedLink(error) };
    hideRecord(notices[error.code] ?? failure);
    if (error.code === "link_replaced") getElement("withdraw").hidden = true;
    displayedContent = null;
    return;
  }
  const content = JSON.stringify([{ ...value.record, ...POSITION_FIELDS }, value.choices]);
  if (content === displayedContent) showConsent(value.record);
  else showRecord(value, client);
  displayedContent = content;
}

// Stops stating the consent until it has been read again, and discards the read in progress.
function invalidateView() {
  readTimeMs = latestRead = null;
  document.body.classList.add("unconfirmed");
  if (!statesConsent()) return;
  fillNotice(currentViewId === "overview" ? "state" : "outcome", NOTICES.checking);
  updateWithdrawal();
  if (!document.hidden) refreshView();
}

function discardOldRead() {
  if (readTimeMs !== null && Math.abs(Date.now() - readTimeMs) > MAX_READ_AGE_MS) invalidateView();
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
// pendingField and pendingValue describe the change for as long as it is not confirmed.
async function submitChange(viewId, sendChange, pendingField, pendingValue) {
  const progress = getElement(viewId).querySelector("[data-progress]");
  const showProgress = (textContent, kind) =>
    Object.assign(progress, { textContent, className: `notice ${kind}` }).focus();
  const setBusy = (isBusy) => {
    isSending = isBusy;
    changeChannel?.postMessage(isBusy);
    for (const button of document.querySelectorAll("button")) button.disabled = isBusy;
  };
  const earlierValue = readPendingChanges()[pendingField];
  updatePendingChanges({ [pendingField]: pendingValue });
  setBusy(true);
  showProgress("Sending. This takes at most 10 seconds…", "");
  try {
    const { notice, receipt, summary = [] } = await sendChange();
    // A confirmed change supersedes all earlier ones.
    updatePendingChanges({ [pendingField]: undefined });
    if (receipt) updatePendingChanges({ revocationTimeMs: undefined, grantVersion: undefined });
    editedSnapshot = displayedContent = null;
    result = { notice, index: receipt && JSON.parse(receipt.statement).commit_index };
    fillNotice("outcome", notice);
    getElement("receipt-actions").hidden = !receipt;
    getElement("change-receipt").onclick = () => downloadReceipt(receipt);
    getElement("saved-rule").replaceChildren(...summary);
    showView("result");
  } catch (error) {
    if (error.code !== "unconfirmed") updatePendingChanges({ [pendingField]: earlierValue });
    showProgress(describeFailure(error), "error");
  }
  setBusy(false);
}

// Returns false if the editor shows what must be corrected instead.
function fillReview() {
  const { record, choices } = editedSnapshot;
  reviewedRule = readEditor(record.rule, client.getTimeMs());
  if (!reviewedRule) return false;
  const warning = describeIncrease(record.rule, reviewedRule);
  getElement("increase").hidden = !warning;
  if (warning) fillNotice("increase", warning);
  getElement("reviewed-rule").replaceChildren(...createRuleSummary(reviewedRule, choices));
  return true;
}

// The editor keeps its entries until they are saved, or until a read shows another rule version.
function restoreView(id) {
  if (id === "withdrawal" && currentViewId === "overview") showView(id);
  else if (!editedSnapshot || !["editor", "review"].includes(id)) showView("overview");
  else showView(id === "review" && fillReview() ? "review" : "editor");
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
    else restoreView(state);
  });
  document.onvisibilitychange = invalidateView;
  try {
    changeChannel = new BroadcastChannel("consent-changes");
    changeChannel.onmessage = ({ data: isSendingElsewhere }) => {
      otherTabDeadlineMs = isSendingElsewhere ? Date.now() + REQUEST_TIMEOUT_MS : 0;
      invalidateView();
    };
  } catch {
    // A browser that blocks storage has no channel, so its tabs rely on the other refreshes.
  }
  addEventListener("focus", refreshView);
  addEventListener("online", refreshView);
  addEventListener("offline", invalidateView);
  setInterval(discardOldRead, MIN_REFRESH_DELAY_MS);
  getElement("certificate").onclick = downloadCertificate;
  for (const button of document.querySelectorAll("[data-view]")) {
    button.onclick = () => navigateToView(button.dataset.view);
  }
  getElement("reload").onclick = () => showView("overview");
  getElement("withdraw").onclick = () => navigateToView("withdrawal");
  getElement("revoke").onclick = () =>
    submitChange("withdrawal", revokeConsent, "revocationTimeMs", client.getTimeMs());
  getElement("edit").onclick = () => {
    editedSnapshot = snapshot;
    fillEditor(snapshot.record.rule, snapshot.choices, client.getTimeMs());
    navigateToView("editor");
  };
  getElement("editor").onsubmit = (event) => {
    event.preventDefault();
    if (fillReview()) navigateToView("review");
  };
  getElement("save").onclick = () => {
    const sendChange = () => saveRule(reviewedRule, editedSnapshot);
    submitChange("review", sendChange, "grantVersion", editedSnapshot.record.version);
  };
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
  setPendingOwner(client.publicKey);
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
