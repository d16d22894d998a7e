import pytest

from benchmarks.accuracy.survey_fits import PURPOSE, measure_deviations, write_survey_population
from benchmarks.cases.surveys import DATA_DIRECTORY, SURVEY_MODELS


@pytest.mark.skipif(not DATA_DIRECTORY.is_dir(), reason=f"the surveys are not in {DATA_DIRECTORY}")
def test_swissmetro_on_eight_nodes_matches_the_references(start_cluster, tmp_path):
    table = SURVEY_MODELS["S1"].read_table(DATA_DIRECTORY)
    copy_count = write_survey_population(table, tmp_path, 500)
    client = start_cluster(population=tmp_path).client
    for model_name in ("S1", "S2"):
        job = client.submit_fit(SURVEY_MODELS[model_name].text, purpose=PURPOSE, epsilon=1e7)
        job = client.wait(job.job_id)
        assert job.converged, job.warnings
        assert measure_deviations(job, SURVEY_MODELS[model_name], copy_count).estimate < 0.25
