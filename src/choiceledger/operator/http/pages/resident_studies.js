// The list of studies on the resident's page. Earlier ones are loaded on request.

import { createElement, getElement } from "./dom.js";
import { formatDate, formatNumber, formatShare } from "./resident_text.js";

const FIRST_STUDY_COUNT = 5;
const FURTHER_STUDY_COUNT = 20;
const JOB_COUNT_PER_REQUEST = 100;

function describeOutcome(study, changes) {
  // The fractions are of the present allowance, which did not apply before the latest grant.
  const grant = changes.find((change) => change.action === "grant");
  const precedesGrant = grant && (grant.time_ms ?? Infinity) > study.submitted_at_ms;
  const formatCost = (epsilon, fraction) =>
    precedesGrant ? `epsilon ${formatNumber(epsilon)} of your allowance` : formatShare(fraction);
  const charge = `Counted you, and spent ${formatCost(study.epsilon_charged, study.charged_fraction)}.`;
  if (study.refused_index === null) {
    return study.epsilon_charged > 0 ? charge : "Has not counted you, and has cost you nothing.";
  }
  const cost = formatCost(study.epsilon_needed, study.needed_fraction);
  const cause = `It needed ${cost}, and you had too little free`;
  return study.epsilon_charged > 0
    ? `${charge} Then it was refused. ${cause} at the time.`
    : `Refused, at no cost to you. ${cause} at the time.`;
}

function describeAbsences(study) {
  const node = "the computer that holds your diary";
  return [
    [study.offline_query_count, "step", "you were offline"],
    [study.late_query_count, "search step", `${node} answered late`],
    [study.unreachable_query_count, "step", `${node} could not be reached`],
  ]
    .filter(([count]) => count)
    .map(([count, unit, cause]) => {
      const steps = `${count} ${unit}${count === 1 ? "" : "s"}`;
      return `You were left out of ${steps}, at no cost, because ${cause}.`;
    });
}

function createStudyItem(study, choices, changes) {
  const createTitle = (field, name) => {
    const option = choices[field].find((each) => each.name.toLowerCase() === name.toLowerCase());
    return createElement("bdi", {}, option?.title ?? name);
  };
  const isActive = ["running", "paused"].includes(study.state);
  return createElement(
    "li",
    { tabIndex: -1 },
    createElement("h3", {}, study.name || `Study ${study.job_id}`),
    createElement("p", {}, describeOutcome(study, changes)),
    ...describeAbsences(study).map((text) => createElement("p", {}, text)),
    createElement(
      "p",
      { className: "hint" },
      createTitle("institutions", study.institution || study.researcher),
      " · ",
      createTitle("purposes", study.purpose),
      ` · Started ${formatDate(study.submitted_at_ms)}${isActive ? ", still under way" : ""}`,
    ),
  );
}

export function showStudies(record, choices, client) {
  const [list, notice] = [getElement("studies"), getElement("no-studies")];
  const [button, failure] = [getElement("earlier-studies"), getElement("studies-error")];
  const unlistedStudies = [...record.studies];
  let earlierJobCount = record.earlier_job_count;
  let isLoading = false;

  function appendStudies(count) {
    const items = unlistedStudies
      .splice(0, count)
      .map((study) => createStudyItem(study, choices, record.changes));
    list.append(...items);
    button.hidden = !unlistedStudies.length && !earlierJobCount;
    notice.hidden = list.childElementCount > 0;
    notice.textContent = `No ${earlierJobCount ? "recent " : ""}study has used your diary.`;
    return items;
  }

  async function loadStudies() {
    while (earlierJobCount && unlistedStudies.length < FURTHER_STUDY_COUNT) {
      const jobRange = { job_count: JOB_COUNT_PER_REQUEST, earlier_job_count: earlierJobCount };
      const earlier = JSON.parse((await client.readRecord(jobRange)).statement);
      // An operator of an earlier release ignores jobRange.
      if (earlier.earlier_job_count === undefined) throw new Error("earlier_job_count is missing");
      unlistedStudies.push(...earlier.studies);
      earlierJobCount = earlier.earlier_job_count;
    }
  }

  async function showEarlierStudies() {
    if (isLoading) return;
    isLoading = true;
    failure.textContent = "";
    const [{ reason }] = await Promise.allSettled([loadStudies()]);
    isLoading = false;
    if (button.onclick !== showEarlierStudies) return; // A newer record is on display.
    if (reason) failure.textContent = "Earlier studies cannot be loaded just now. Please try again.";
    else (appendStudies(FURTHER_STUDY_COUNT)[0] ?? list.lastElementChild ?? notice).focus();
  }

  button.onclick = showEarlierStudies;
  failure.textContent = "";
  list.replaceChildren();
  appendStudies(FIRST_STUDY_COUNT);
}
