// The form that edits a rule. A field that the resident leaves alone keeps its exact value.

import { getElement } from "./dom.js";

const RESTRICTION_NAMES = ["institutions", "columns"];

const readLines = (id) =>
  getElement(id).value.split("\n").map((line) => line.trim()).filter(Boolean);

// Consent ends at expiresAtMs, so its last day is the local date just before that.
function formatLastDay(expiresAtMs) {
  const date = new Date(expiresAtMs - 1);
  if (expiresAtMs === null || !(date.getFullYear() < 9999)) return "";
  return new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

function readExpiry(previousMs) {
  const { value } = getElement("expiry");
  if (value === formatLastDay(previousMs)) return previousMs;
  return value ? Math.max(0, new Date(`${value}T24:00`).getTime()) : null;
}

function showRestriction(name) {
  const list = getElement(name);
  list.hidden = list.labels[0].hidden = getElement(`any-${name}`).checked;
}

export function fillEditor(rule) {
  getElement("purposes").value = rule.purposes.join("\n");
  for (const name of RESTRICTION_NAMES) {
    getElement(`any-${name}`).checked = rule[name] === null;
    getElement(name).value = (rule[name] ?? []).join("\n");
    showRestriction(name);
  }
  getElement("expiry").value = formatLastDay(rule.expires_at_ms);
  getElement("allowance").value = rule.epsilon_allowance;
}

export function readEditor(previousRule) {
  const readRestriction = (name) => (getElement(`any-${name}`).checked ? null : readLines(name));
  return {
    purposes: readLines("purposes"),
    epsilon_allowance: getElement("allowance").valueAsNumber,
    institutions: readRestriction("institutions"),
    columns: readRestriction("columns"),
    expires_at_ms: readExpiry(previousRule.expires_at_ms),
  };
}

for (const name of RESTRICTION_NAMES) {
  getElement(`any-${name}`).addEventListener("change", () => showRestriction(name));
}
