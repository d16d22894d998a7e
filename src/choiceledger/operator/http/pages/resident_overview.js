// The overview of the resident's page: consent, allowance, receipts and contacts.

import { createElement, directory, fillNotice, getElement, operatorOrigins } from "./dom.js";
import { REQUEST_TIMEOUT_MS } from "./resident_client.js";
import { showStudies } from "./resident_studies.js";
import {
  createRuleSummary,
  formatDate,
  formatExpiry,
  formatNumber,
  formatPercent,
  formatShare,
} from "./resident_text.js";

const downloadBlob = (blob, download) =>
  createElement("a", { href: URL.createObjectURL(blob), download }).click();

export function downloadReceipt(receipt) {
  const { kind, commit_index } = JSON.parse(receipt.statement);
  const blob = new Blob([JSON.stringify(receipt, null, 2)], { type: "application/json" });
  downloadBlob(blob, `receipt-${kind}-${commit_index}.json`);
}

// Every operator serves the same certificate, and the link's own may be down.
export async function downloadCertificate(event) {
  event.preventDefault();
  const failure = getElement("certificate-error");
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  async function fetchCertificate(origin) {
    const response = await fetch(`${origin}/authority.pem`, { signal });
    if (!response.ok) throw new Error(`${origin} returned HTTP status ${response.status}`);
    return response.blob();
  }
  failure.textContent = "";
  try {
    const origins = new Set([location.origin, ...operatorOrigins]);
    downloadBlob(await Promise.any([...origins].map(fetchCertificate)), "authority.pem");
  } catch {
    failure.textContent = "The certificate cannot be loaded just now. Please try again.";
  }
}

function requestReceipt(read, failure) {
  failure.textContent = "";
  read.then(downloadReceipt, () => {
    failure.textContent = "The receipt cannot be loaded just now. Please try again.";
  });
}

function describeConsent(record) {
  if (record.is_revoked) {
    const timeMs = record.revoked_at_ms;
    const date = timeMs === null ? "" : `You withdrew it on ${formatDate(timeMs, "short")}. `;
    return { heading: "Your consent is withdrawn", text: `${date}No study may use your diary.` };
  }
  if (record.is_erased) {
    return { heading: "Your diary is deleted", text: "No study can use it, whatever you choose." };
  }
  if (record.is_expired) {
    const text = `It lasted until ${formatExpiry(record.rule.expires_at_ms)}.`;
    return { heading: "Your consent has ended", text: `${text} No study may use your diary.` };
  }
  const text =
    record.spent_fraction < 1
      ? "Studies that fit these choices may count you."
      : "You have no allowance left, so no further study can count you.";
  return { heading: "Your consent is active", text, kind: "success" };
}

function createChangeItem(change, client) {
  const action = change.action === "revoke" ? "You withdrew consent" : "You saved your choices";
  const date = change.time_ms === null ? "Date not recorded" : formatDate(change.time_ms, "short");
  const failure = createElement("p", { className: "field-error", role: "alert" });
  const onclick = () => requestReceipt(client.readReceipt(change.commit_index), failure);
  return createElement(
    "li",
    { className: "row" },
    createElement("div", {}, action, createElement("small", {}, date), failure),
    createElement("button", { onclick, ariaLabel: `Receipt: ${action}, ${date}` }, "Receipt"),
  );
}

function createReplacementItem({ time_ms, was_revoked, renewal_index }) {
  const renewal = renewal_index === null ? "" : " It was given again with the new link.";
  const note = was_revoked ? `Your consent was withdrawn at the time.${renewal}` : "";
  const text = `Your link was replaced on ${formatDate(time_ms, "short")}. `;
  return createElement("li", {}, text, createElement("small", {}, note));
}

function showAllowance(record) {
  const { spent_fraction: spent, reserved_fraction: reserved } = record;
  getElement("spent").textContent = `Spent: ${formatPercent(spent)}. Left: ${formatPercent(1 - spent)}.`;
  getElement("spent-bar").value = spent;
  getElement("reserved").textContent = reserved
    ? `Studies under way have set aside another ${formatPercent(reserved)}.`
    : "";
  getElement("restored").textContent = record.restored_fraction
    ? `This includes ${formatShare(record.restored_fraction, "allowance")} for studies whose details ` +
      "were lost when this service was restored from a backup."
    : "";
  getElement("yearly-total").textContent = record.rule.yearly_epsilon
    ? "With the yearly increases so far, your total for life is epsilon " +
      `${formatNumber(record.rule.epsilon_allowance)}. What is spent stays spent.`
    : "";
  getElement("spent-detail").textContent =
    `Your allowance is epsilon ${formatNumber(record.rule.epsilon_allowance)} of differential ` +
    `privacy, at delta ${record.delta}. Epsilon ${formatNumber(record.epsilon_spent)} is spent. ` +
    "Epsilons do not simply add up, so the rest covers one study of epsilon " +
    `${formatNumber(record.epsilon_left)}.`;
}

function setRecordVisibility(isVisible) {
  for (const element of document.querySelectorAll("[data-needs-record]")) element.hidden = !isVisible;
}

// A record that cannot be confirmed is hidden, not shown as current.
export function hideRecord(notice) {
  setRecordVisibility(false);
  fillNotice("state", notice);
}

export const showConsent = (record) => fillNotice("state", describeConsent(record));

export function showRecord({ record, choices }, client) {
  setRecordVisibility(true);
  showConsent(record);
  const hasEnded = record.is_revoked || record.is_expired;
  getElement("rule").replaceChildren(...(hasEnded ? [] : createRuleSummary(record.rule, choices)));
  getElement("edit").textContent = hasEnded ? "Consent again" : "Change my choices";
  showAllowance(record);
  showStudies(record, choices, client);
  getElement("changes").replaceChildren(...record.changes.map((c) => createChangeItem(c, client)));
  const replacements = record.link_replacements ?? [];
  getElement("link-replacements").replaceChildren(...replacements.map(createReplacementItem));
  getElement("record-receipt").onclick = () =>
    requestReceipt(client.readRecord(), getElement("record-error"));
  showContacts(choices.holder);
}

function createContact(term, { organization, email, phone, website }) {
  const links = [
    [email, `mailto:${email}`],
    [phone, `tel:${phone?.replace(/[^+\d]/g, "")}`],
    [website, website],
  ].flatMap(([text, href]) => (text ? [createElement("a", { href }, text)] : []));
  return [createElement("dt", {}, term), createElement("dd", {}, organization, ...links)];
}

export function showContacts(holder = { organization: "The organization that gave you your link" }) {
  const { contact } = directory;
  getElement("consortium-name").textContent = contact?.organization ?? "";
  getElement("contacts").replaceChildren(
    ...createContact("Holds your diary, and can give you a copy or delete it", holder),
    ...(contact ? createContact("Answers questions and complaints about studies", contact) : []),
  );
}

export function showBackupLinks(encodedSeed) {
  const items = operatorOrigins
    .filter((origin) => origin !== location.origin)
    .map((origin) => {
      const href = `${origin}/resident#${encodedSeed}`;
      return createElement("li", {}, createElement("a", { href }, new URL(origin).host));
    });
  getElement("backup-links").replaceChildren(...items);
}
