// What the resident's page says about rules, shares, dates and failures.

import { createElement } from "./dom.js";

export const NOTICES = {
  missing_link: {
    heading: "Open your private link",
    text: "It shows which studies use your travel diary, and lets you change that.",
  },
  invalid_link: {
    heading: "This link is not complete",
    text: "Part of it may have been cut off or changed. Copy the whole link and try again.",
    kind: "error",
  },
  unsupported_browser: {
    heading: "This browser is too old for this page",
    text: "Please update it, or open your link in another browser.",
    kind: "error",
  },
  unknown_resident: {
    heading: "We do not recognize this link",
    text:
      "One wrong character is enough, so open the link exactly as you received it. A new link " +
      "starts to work once the organization that holds your diary is online.",
    kind: "error",
  },
  unavailable: {
    heading: "Your choices cannot be loaded just now",
    text: "Check your connection, or try again in a minute. You can still try to withdraw.",
    kind: "error",
  },
  service_down: {
    heading: "Your choices cannot be loaded just now",
    text:
      "The service is down. A change that it did not confirm may still take effect when it " +
      "returns. Try again in a few minutes. You can still try to withdraw.",
    kind: "error",
  },
  checking: { heading: "Checking your choices…", text: "" },
  unchecked_result: {
    heading: "Your choices cannot be loaded just now",
    text:
      "Your request was recorded, and you can download its receipt. We cannot check whether a later " +
      "change has replaced it. Check your connection, or try again in a minute.",
    kind: "error",
  },
  pending_revocation: {
    heading: "Your withdrawal was not confirmed",
    text: "It may still take effect. To be sure that it does, withdraw again.",
    kind: "warning",
  },
  pending_grant: {
    heading: "Your new choices were not confirmed",
    text: "They may still take effect. To be sure of your consent, save again or withdraw.",
    kind: "warning",
  },
  saved: {
    heading: "Your choices are saved",
    text: "From now on, only studies that fit them may count you.",
    kind: "success",
  },
  version_conflict: {
    heading: "These choices were not saved",
    text:
      "Your consent changed while the form was open, perhaps on another device or through an " +
      "earlier attempt. Check your overview, then try again.",
    kind: "error",
  },
  revoked: {
    heading: "Your consent is withdrawn",
    text: "No later calculation will use your diary.",
    kind: "success",
  },
  nothing_revoked: {
    heading: "No consent was withdrawn",
    text:
      "We do not recognize this link, so any consent that you gave is still in force. Open the " +
      "link exactly as you received it, and withdraw there. If this link is new and correct, it " +
      "will start out withdrawn.",
    kind: "error",
  },
};

// The operator's message has the date, and says whether a withdrawn consent was renewed since.
export const describeReplacedLink = (error) => ({
  heading: "This link has been replaced",
  text: `${error.message}.`,
  kind: "error",
});

export const PAST_DAY_TEXT =
  "That day has passed. Choose today or a later day, or choose “Until I withdraw”.";

const FAILURE_TEXTS = {
  refused: "This attempt changed nothing, because the service is busy. Please try again in a minute.",
  unconfirmed:
    "We could not confirm this. It may or may not have been recorded. Check your connection and " +
    "press the button again: that is always safe.",
  service_down:
    "We could not confirm this, because the service is down. It may or may not take effect " +
    "when the service returns. Press the button again in a few minutes: that is always safe.",
  link_replaced:
    "Nothing was changed, because this link has been replaced. Use your new link. If you have " +
    "none, please tell the contacts below.",
  expired_rule: PAST_DAY_TEXT,
  too_large: "That is more than we can save. Go back and tick fewer boxes.",
};

export const describeFailure = (error) =>
  FAILURE_TEXTS[error.code === "unconfirmed" && error.isServiceDown ? "service_down" : error.code] ??
  "The service did not accept this. Reload the page and try again. If that fails too, please " +
    "tell the contact below.";

export const formatNumber = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

// Rounding never turns a charge into 0%, or a remainder into 100%.
export function formatPercent(fraction) {
  if (fraction > 0 && fraction < 0.01) return "under 1%";
  return fraction > 0.99 && fraction < 1 ? "over 99%" : `${Math.round(fraction * 100)}%`;
}

// fraction is null if the allowance is zero.
export function formatShare(fraction, allowanceName) {
  if (fraction !== null && fraction <= 1) return `${formatPercent(fraction)} of your ${allowanceName}`;
  if (fraction === null || fraction < 1.05) return `more than your whole ${allowanceName}`;
  const factor = fraction.toLocaleString("en", { maximumSignificantDigits: 2 });
  return `${factor} times your ${allowanceName}`;
}

export function formatDate(timeMs, timeStyle) {
  const date = new Date(timeMs);
  if (!(date.getFullYear() < 9999)) return "after the year 9998";
  return date.toLocaleString("en", { dateStyle: "long", timeStyle });
}

// The form sets an expiry to local midnight, which is shown as the day that it ends.
export function formatExpiry(expiresAtMs) {
  const isMidnight = new Date(expiresAtMs).setHours(0, 0, 0, 0) === expiresAtMs;
  return isMidnight ? `the end of ${formatDate(expiresAtMs - 1)}` : formatDate(expiresAtMs, "short");
}

export function describeLevel({ study_count: count, spent_fraction: spent, epsilon_allowance }) {
  const studies = `about ${formatNumber(count)} typical ${count === 1 ? "study" : "studies"}`;
  const size = count ? `Allows ${studies} in all` : "Too small for a typical study";
  const use = spent < 1 ? ` Already spent: ${formatPercent(spent)}.` : " Already spent in full.";
  return `${size} (epsilon ${formatNumber(epsilon_allowance)}).${spent ? use : ""}`;
}

export const INCREASE_TEXT = "Raises your allowance, so it is less private than your present choice";

export const describeYearlyIncrease = (epsilon) =>
  `Each year adds enough for one study of epsilon ${formatNumber(epsilon)}.`;

// Returns null unless rule has the larger allowance, or starts a yearly increase.
export function describeIncrease(previousRule, rule) {
  const [previous, next] = [previousRule.epsilon_allowance, rule.epsilon_allowance];
  const changes = [
    next > previous && `goes from epsilon ${formatNumber(previous)} to ${formatNumber(next)}`,
    rule.yearly_epsilon && !previousRule.yearly_epsilon && "grows every year from now on",
  ].filter(Boolean);
  if (!changes.length) return null;
  return {
    heading: "This raises your privacy allowance",
    text:
      `It ${changes.join(", and ")}, so studies can learn ` +
      "more about you than they can now. To keep your present allowance, go back and change it.",
    kind: "warning",
  };
}

export const UNLISTED_TEXT = "Not on this service’s list, so it may match no study";

function createNameList(names, options) {
  const items = names.map((name) => {
    const option = options.find((each) => each.name === name);
    const note = option?.is_listed === false ? UNLISTED_TEXT : "";
    return createElement("li", {}, option?.title ?? name, createElement("small", {}, note));
  });
  return items.length ? createElement("ul", {}, ...items) : "None, so no study can count you";
}

// Returns the children of a description list.
export function createRuleSummary(rule, choices) {
  const describeNames = (field) => rule[field] && createNameList(rule[field], choices[field]);
  const level = choices.levels.find((each) => each.epsilon_allowance === rule.epsilon_allowance);
  const end = rule.expires_at_ms === null ? "you withdraw" : formatExpiry(rule.expires_at_ms);
  const growth =
    rule.yearly_epsilon &&
    `${describeYearlyIncrease(rule.yearly_epsilon)} The next is on ${formatDate(rule.next_increase_at_ms)}. ` +
      `Ten of them bring your total for life to epsilon ${formatNumber(level.epsilon_in_ten_years)}.`;
  return [
    ["Used for", describeNames("purposes")],
    ["Studied by", describeNames("institutions") ?? "Any approved organization"],
    ["Parts", describeNames("columns") ?? "Your whole diary"],
    ["Privacy", level.title, createElement("small", {}, describeLevel(level))],
    ...(rule.yearly_epsilon ? [["Grows", "Every year", createElement("small", {}, growth)]] : []),
    ["How long", `Until ${end}`],
  ].map(([term, ...content]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, ...content)),
  );
}
