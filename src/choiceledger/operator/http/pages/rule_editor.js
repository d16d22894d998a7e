// The form that edits a rule. A field that the resident leaves alone keeps its exact value.

import { createElement, getElement } from "./dom.js";
import { INCREASE_TEXT, PAST_DAY_TEXT, UNLISTED_TEXT, describeLevel, describeYearlyIncrease } from "./resident_text.js";

const EMPTY_LIST_TEXTS = {
  purposes: "Tick at least one use. To allow none, cancel and withdraw your consent.",
  institutions: "Tick at least one organization, or allow any.",
  columns: "Tick at least one part, or allow your whole diary.",
};

const YEAR_MS = 365 * 86_400_000;

const form = getElement("editor");
const lastDayInput = getElement("last-day");

const getOptionList = (field) => getElement(field).querySelector(".options");

const isRestricted = (field) => form.elements[`${field}-scope`]?.value !== "any";

function setRestriction(field, value) {
  form.elements[`${field}-scope`].value = value === null ? "any" : "restricted";
}

function updateForm() {
  for (const { id } of form.querySelectorAll("fieldset")) getOptionList(id).hidden = !isRestricted(id);
}

// Consent ends at expiresAtMs, so its last day is the local date just before that.
function formatLastDay(expiresAtMs) {
  const date = new Date(expiresAtMs - 1);
  if (expiresAtMs === null) return "";
  if (!(date.getFullYear() < 9999)) return lastDayInput.max;
  return new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

// Returns NaN if the date is empty, incomplete or out of range.
function readExpiry(previousMs, nowMs) {
  const { value } = lastDayInput;
  if (!isRestricted("expiry")) return null;
  if (!value || lastDayInput.validity.rangeOverflow) return NaN;
  const isUnchanged = value === formatLastDay(previousMs) && previousMs > nowMs;
  return isUnchanged ? previousMs : new Date(`${value}T24:00`).getTime();
}

function createChoice(inputProperties, title, ...notes) {
  const details = notes.filter(Boolean).map((note) => createElement("small", {}, note));
  return createElement(
    "label",
    { className: "choice" },
    createElement("input", inputProperties),
    createElement("span", {}, title, " ", ...details),
  );
}

function showErrors(errors) {
  for (const element of form.querySelectorAll(".field-error")) {
    element.textContent = errors[element.parentElement.id] ?? "";
  }
}

export function fillEditor(rule, choices, nowMs) {
  for (const field of Object.keys(EMPTY_LIST_TEXTS)) {
    const boxes = choices[field].map(({ name, title, description, is_listed, is_essential }) =>
      createChoice(
        { type: "checkbox", name: field, value: name, checked: Boolean(rule[field]?.includes(name)) },
        title,
        description,
        !is_listed && UNLISTED_TEXT,
        is_essential && "Almost every study needs this",
      ),
    );
    getOptionList(field).replaceChildren(...(boxes.length ? boxes : ["None is listed yet."]));
  }
  const levels = choices.levels.map((level) => {
    const value = level.epsilon_allowance;
    const input = { type: "radio", name: "level", value, checked: value === rule.epsilon_allowance };
    const warning = value > rule.epsilon_allowance && INCREASE_TEXT;
    return createChoice(input, level.title, describeLevel(level), warning);
  });
  getOptionList("levels").replaceChildren(...levels);
  const isGrowing = rule.yearly_epsilon !== undefined;
  const yearly = { type: "radio", name: "yearly", value: choices.yearly_epsilon, checked: isGrowing };
  getOptionList("yearly").replaceChildren(
    createChoice({ ...yearly, value: 0, checked: !isGrowing }, "No, it stays as I set it"),
    createChoice(yearly, "Yes, every year", describeYearlyIncrease(choices.yearly_epsilon)),
  );
  setRestriction("institutions", rule.institutions);
  setRestriction("columns", rule.columns);
  setRestriction("expiry", rule.expires_at_ms);
  lastDayInput.min = formatLastDay(nowMs + 1);
  lastDayInput.value = formatLastDay(rule.expires_at_ms);
  showErrors({});
  updateForm();
}

// Returns the rule, or else shows what must be corrected and returns null.
export function readEditor(previousRule, nowMs) {
  const values = new FormData(form);
  const yearlyEpsilon = Number(values.get("yearly")) || undefined;
  const rule = {
    yearly_epsilon: yearlyEpsilon,
    next_increase_at_ms: yearlyEpsilon && (previousRule.next_increase_at_ms ?? nowMs + YEAR_MS),
    epsilon_allowance: Number(values.get("level")),
    expires_at_ms: readExpiry(previousRule.expires_at_ms, nowMs),
  };
  const errors = {};
  for (const [field, text] of Object.entries(EMPTY_LIST_TEXTS)) {
    rule[field] = isRestricted(field) ? values.getAll(field) : null;
    if (rule[field]?.length === 0) errors[field] = text;
  }
  if (Number.isNaN(rule.expires_at_ms)) errors.expiry = "Enter a day, a month and a four-digit year.";
  if ((rule.expires_at_ms ?? Infinity) <= nowMs) errors.expiry = PAST_DAY_TEXT;
  showErrors(errors);
  const [invalidField] = Object.keys(errors);
  if (!invalidField) return rule;
  getOptionList(invalidField).querySelector("input")?.focus();
  getElement(invalidField).scrollIntoView();
  return null;
}

form.addEventListener("change", ({ target }) => {
  getElement(`${target.closest("fieldset").id}-error`)?.replaceChildren();
  updateForm();
});
