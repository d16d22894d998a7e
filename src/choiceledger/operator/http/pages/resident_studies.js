// The list of studies on the resident's page. Those beyond the first few are loaded on request.

import { createElement, getElement } from "./dom.js";
import { formatDate, formatShare } from "./resident_text.js";

const FIRST_STUDY_COUNT = 5;
const FURTHER_STUDY_COUNT = 20;
const JOB_COUNT_PER_REQUEST = 100;
const ROUNDING_TOLERANCE = 1e-12;

function describeOutcome(study, changes) {
  // The fractions are of the present allowance, which may have been different before the latest grant.
  const grant = changes.find((change) => change.action === "grant");
  const precedesGrant = grant && (grant.time_ms ?? Infinity) > study.submitted_at_ms;
  const allowanceName = precedesGrant ? "present allowance" : "allowance";
  const charge = `Counted you, and spent ${formatShare(study.charged_fraction, allowanceName)}.`;
  if (study.refused_index === null) {
    if (study.reserved_fraction && !study.epsilon_charged) {
      const share = formatShare(study.reserved_fraction, "allowance");
      return `Has not counted you yet, and has set aside ${share}.`;
    }
    return study.epsilon_charged > 0 ? charge : "Has not counted you, and has cost you nothing.";
  }
  const cost = formatShare(study.needed_fraction, allowanceName);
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
  const studies = [...record.studies];
  let earlierJobCount = record.earlier_job_count;
  let isLoading = false;

  function appendStudies(count) {
    const items = studies
      .slice(list.childElementCount, list.childElementCount + count)
      .map((study) => createStudyItem(study, choices, record.changes));
    list.append(...items);
    button.hidden = list.childElementCount === studies.length && !earlierJobCount;
    notice.hidden = list.childElementCount > 0;
    notice.textContent = record.epsilon_spent
      ? "Earlier studies have used your diary."
      : "No study has used your diary.";
    return items;
  }

  // The earlier jobs are worth reading unasked only if they include one that holds some allowance.
  function lacksFirstStudies() {
    const lacksShare = (field, total) =>
      studies.reduce((sum, study) => sum + study[field], 0) < total - ROUNDING_TOLERANCE;
    const chargedFraction = record.spent_fraction - (record.restored_fraction ?? 0);
    const lacksCharge = record.epsilon_spent > 0 && lacksShare("charged_fraction", chargedFraction);
    const lacksReservation = lacksShare("reserved_fraction", record.reserved_fraction);
    return (lacksCharge || lacksReservation) && studies.length < FIRST_STUDY_COUNT;
  }

  async function loadStudies(needsMore) {
    while (earlierJobCount && needsMore()) {
      const jobRange = { job_count: JOB_COUNT_PER_REQUEST, earlier_job_count: earlierJobCount };
      const earlier = JSON.parse((await client.readRecord(jobRange)).statement);
      // An operator of an earlier release ignores jobRange.
      if (earlier.earlier_job_count === undefined) throw new Error("earlier_job_count is missing");
      studies.push(...earlier.studies);
      earlierJobCount = earlier.earlier_job_count;
    }
  }

  // Resolves to the appended items, or to null if it failed or a newer record is on display.
  async function extendList(count, needsMore) {
    if (isLoading) return null;
    isLoading = true;
    failure.textContent = "";
    const [{ reason }] = await Promise.allSettled([loadStudies(needsMore)]);
    isLoading = false;
    if (button.onclick !== showEarlierStudies) return null;
    if (!reason) return appendStudies(count);
    failure.textContent = "Earlier studies cannot be loaded just now. Please try again.";
    return null;
  }

  async function showEarlierStudies() {
    const needsMore = () => studies.length < list.childElementCount + FURTHER_STUDY_COUNT;
    const items = await extendList(FURTHER_STUDY_COUNT, needsMore);
    if (items) (items[0] ?? list.lastElementChild ?? notice).focus();
  }

  button.onclick = showEarlierStudies;
  list.replaceChildren();
  const recentCount = appendStudies(FIRST_STUDY_COUNT).length;
  extendList(FIRST_STUDY_COUNT - recentCount, lacksFirstStudies);
}
