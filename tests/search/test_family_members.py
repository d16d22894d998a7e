"""Searches whose models have latent classes or cross-nests."""

import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.class_families import CLASS_FAMILIES
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results


def search_and_compare(files, diaries):
    """Return the members' results, which must match their pooled fits and ranks."""
    task = SearchTask(files).resolve(None)
    job = run_job(task, diaries, 30.0, 0)
    results, totals = decode_results(job.estimate.members), []
    assert job.estimate.converged, [x.estimate.warnings for x in results]
    for member, result in zip(task.list_members(), results, strict=True):
        pooled = fit_pooled(parse_model(member.model_text), diaries, thread_count=1)
        errors = np.array(result.estimate.standard_errors)
        assert np.abs((result.values - pooled.estimates) / errors).max() < 2
        assert 0.85 < np.median(errors / pooled.standard_errors) < 1.6
        totals.append(pooled.log_likelihood)
    for result, total in zip(results, totals, strict=True):
        assert (
            result.rank.best_rank
            <= np.sum(np.array(totals) > total + 1e-3) + 1
            <= result.rank.worst_rank
        )
    return results


def test_latent_class_members_are_fitted_and_ranked_beside_a_logit():
    family = CLASS_FAMILIES["two_classes"]
    plain = CLASS_FAMILIES["cross_nested"].model_text.partition("[nests")[0]
    plain = "\n".join(x for x in plain.splitlines() if not x.startswith(("theta", "alpha")))
    files = {"classes": family.model_text, "same": family.model_text, "plain": plain}
    results = search_and_compare(files, family.generate_diaries([8] * 4000))
    assert results[2].rank.rank == 3
    assert all(result.estimate.tables[-1].title == "Class shares" for result in results[:2])


def test_cross_nested_restriction_is_fitted_from_its_base():
    family = CLASS_FAMILIES["cross_nested"]
    text = family.model_text.replace("[parameters]", "[parameters]\nb_age = { optional = true }")
    text = text.replace('utility = "', 'utility = "b_age * age / 100 + ', 1)
    search_and_compare({"nests": text}, family.generate_diaries([8] * 6000))
