// The resident's page: shows the record, and revokes or grants consent.

import { createElement, directory, getElement } from "./dom.js";
import { ResidentClient, listOrigins } from "./resident_client.js";
import { fillEditor, readEditor } from "./rule_editor.js";

const UNAVAILABLE_TEXT =
  "Your record cannot be loaded, because too few of the ledger’s servers are reachable. " +
  "Please try again in a minute.";
const ERROR_TEXTS = {
  refused:
    "Refused: nothing was changed, because the ledger’s servers are busy or too few of them " +
    "are reachable. Please try again in a minute.",
  unconfirmed:
    "Unconfirmed: your request may or may not have been recorded, and it may still take effect. " +
    "It is safe to try again.",
  version_conflict:
    "Nothing was changed, because your consent changed after this page loaded it. " +
    "Check your current rule, then try again.",
  unknown_resident:
    "This link is not enrolled. Check that you copied all of it. A new link starts to work once " +
    "the organization that holds your diary is online.",
  invalid_link: "This link is incomplete. Open the whole private link that you were given.",
  unsupported_browser: "This browser cannot sign requests. Please update it or use another one.",
};

let client;
let record = null;
let editedRecord = null;
// An unconfirmed grant may take effect later, unless a revocation advances the rule's version first.
let hasUnconfirmedChange = false;
// A reply to an older action must not overwrite what a newer one shows.
let latestAction = null;

const formatNumber = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

function formatTime(timeMs, options = { dateStyle: "long", timeStyle: "short" }) {
  const date = new Date(timeMs);
  return date.getFullYear() < 9999 ? date.toLocaleString("en", options) : "After the year 9998";
}

function formatNames(names) {
  return names === null ? "Any" : names.join(", ") || "None";
}

function showNotice(text, kind = "") {
  Object.assign(getElement("notice"), { textContent: text, className: `notice ${kind}` });
}

function describeError(error) {
  return ERROR_TEXTS[error.code] ?? `The request was rejected: ${error.message}`;
}

function describeConsent() {
  if (record.is_revoked) return ["Your consent is withdrawn. No study may use your diary.", ""];
  if (record.is_expired) return ["Your consent has ended. No study may use your diary.", ""];
  return ["Your consent is active. Studies that fit your rule may use your diary.", "success"];
}

function describeOutcome(study) {
  const use = `Used your diary, at a cost of epsilon ${formatNumber(study.epsilon_charged)}`;
  if (study.refused_index === null) return `${use}.`;
  const cause = "too little of your allowance was free";
  return study.epsilon_charged > 0 ? `${use}. Then refused: ${cause}.` : `Refused: ${cause}.`;
}

function createStudyItem(study) {
  const owner = study.institution || study.researcher;
  const date = formatTime(study.submitted_at_ms, { dateStyle: "long" });
  const isActive = ["running", "paused"].includes(study.state);
  return createElement(
    "li",
    {},
    createElement("h3", {}, study.name || `Study ${study.job_id}`),
    createElement("p", {}, describeOutcome(study)),
    createElement(
      "p",
      { className: "hint" },
      createElement("bdi", {}, owner),
      ", for ",
      createElement("bdi", {}, study.purpose),
      `. Started ${date}${isActive ? " and still under way" : ""}.`,
    ),
  );
}

function showRecord() {
  for (const element of document.querySelectorAll("[data-needs-record]")) element.hidden = !record;
  getElement("revoke").hidden = Boolean(record?.is_revoked) && !hasUnconfirmedChange;
  getElement("record-receipt").hidden = !record;
  if (!record) return;
  const { rule } = record;
  for (const name of ["purposes", "institutions", "columns"]) {
    getElement(`rule-${name}`).textContent = formatNames(rule[name]);
  }
  getElement("rule-expiry").textContent =
    rule.expires_at_ms === null ? "No end date" : formatTime(rule.expires_at_ms);
  const status = record.is_expired ? "Ended" : "Active";
  getElement("rule-status").textContent = record.is_revoked
    ? "Withdrawn. The rule below is not in force."
    : status;
  getElement("edit").textContent = record.is_revoked ? "Consent again" : "Change my rule";

  // Rounding up never shows a charge as 0%.
  const spentPercent = Math.ceil(record.spent_fraction * 100);
  getElement("spent").textContent = `${spentPercent}% spent, ${100 - spentPercent}% left`;
  getElement("spent-bar").value = record.spent_fraction;
  getElement("spent-detail").textContent =
    `In technical terms: epsilon ${formatNumber(record.epsilon_spent)} is spent of your ` +
    `allowance of ${formatNumber(rule.epsilon_allowance)}. Epsilons do not simply add up, so ` +
    `the rest covers one study of epsilon ${formatNumber(record.epsilon_left)}.`;

  getElement("no-studies").hidden = record.studies.length > 0;
  getElement("studies").replaceChildren(...record.studies.map(createStudyItem));
}

// Offers the receipt as a download, and returns its statement.
function acceptReceipt(linkId, receipt) {
  const statement = JSON.parse(receipt.statement);
  const link = getElement(linkId);
  URL.revokeObjectURL(link.href);
  const blob = new Blob([JSON.stringify(receipt, null, 2)], { type: "application/json" });
  link.href = URL.createObjectURL(blob);
  link.download = `receipt-${statement.kind}-${statement.commit_index}.json`;
  link.hidden = getElement("receipts").hidden = false;
  return statement;
}

function setEditorOpen(isOpen) {
  getElement("editor").hidden = !isOpen;
  getElement("edit").setAttribute("aria-expanded", isOpen);
  if (isOpen) {
    editedRecord = record;
    fillEditor(record.rule);
    getElement("purposes").focus();
  }
}

// Resolves to the error, if any. A record that cannot be confirmed is hidden, not shown as current.
async function loadRecord(action) {
  const { receipt, error } = await client.readRecord().then(
    (receipt) => ({ receipt }),
    (error) => ({ error }),
  );
  if (action === latestAction) {
    record = error ? null : acceptReceipt("record-receipt", receipt);
    showRecord();
  }
  return error;
}

async function refreshPage() {
  const action = (latestAction = Symbol());
  showNotice("Loading your record…");
  const error = await loadRecord(action);
  if (action !== latestAction) return;
  if (!error) showNotice(...describeConsent());
  else if (["refused", "unconfirmed"].includes(error.code)) showNotice(UNAVAILABLE_TEXT, "error");
  else showNotice(describeError(error), "error");
}

async function submitChange(sendRequest, successText) {
  const action = (latestAction = Symbol());
  const setBusy = (isBusy) => {
    for (const button of document.querySelectorAll("button")) button.disabled = isBusy;
  };
  setBusy(true);
  showNotice("Sending your request. This takes at most 10 seconds…");
  getElement("notice").focus();
  getElement("change-receipt").hidden = true;
  try {
    const confirmation = acceptReceipt("change-receipt", await sendRequest());
    hasUnconfirmedChange = false;
    setEditorOpen(false);
    if (confirmation.resident_id === null) showNotice(ERROR_TEXTS.unknown_resident, "error");
    else showNotice(`${successText} A receipt is ready below.`, "success");
  } catch (error) {
    hasUnconfirmedChange ||= error.code === "unconfirmed";
    if (error.code === "version_conflict") setEditorOpen(false);
    showNotice(describeError(error), "error");
  }
  setBusy(false);
  await loadRecord(action);
}

function showBackupLinks() {
  const items = listOrigins(directory)
    .filter((origin) => origin !== location.origin)
    .map((origin) => {
      const href = `${origin}/resident${location.hash}`;
      return createElement("li", {}, createElement("a", { href }, `Backup link at ${new URL(origin).host}`));
    });
  getElement("backup-links").replaceChildren(...items);
  getElement("links").hidden = false;
}

async function startPage() {
  // Opening another resident's link in the same tab changes only the fragment.
  addEventListener("hashchange", () => location.reload());
  try {
    client = await ResidentClient.create(location.hash.slice(1), directory);
  } catch (error) {
    showNotice(describeError(error), "error");
    return;
  }
  getElement("refresh").onclick = refreshPage;
  getElement("edit").onclick = () => setEditorOpen(getElement("editor").hidden);
  getElement("cancel").onclick = () => {
    setEditorOpen(false);
    getElement("edit").focus();
  };
  getElement("revoke").onclick = () =>
    submitChange(
      () => client.revokeConsent(),
      "Your consent is withdrawn. No later calculation will use your diary.",
    );
  getElement("editor").onsubmit = (event) => {
    event.preventDefault();
    const rule = readEditor(editedRecord.rule);
    submitChange(() => client.grantConsent(rule, editedRecord.version), "Your rule is saved.");
  };
  // Withdrawing must not depend on the record having loaded.
  getElement("consent").hidden = false;
  showBackupLinks();
  await refreshPage();
}

startPage();
