import pytest

from choiceledger.api.consent_form import ConsentFormError, read_form
from tests.cluster.harness import get_error_line
from tests.residents.support import EXAMPLE_FORM_PATH


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('purposes = [{name = "Health"}, {name = "health"}]', "purposes lists 'health' twice"),
        ('purpose = [{name = "health"}]', "unknown field `purpose`"),
        ('levels = [{title = "Low", epsilon_allowance = nan}]', "epsilon_allowance"),
        ('contact = {organization = "A", website = "javascript:0"}', "contact.website"),
        ('public_addresses = ["a.test; script-src *:1"]', "not an ASCII host name"),
        ('purposes = [{name = "health "}]', "invisible characters"),
        ("", "it is empty"),
        ("format_version = 2", "format_version"),
    ],
)
def test_malformed_form_is_explained(tmp_path, text, expected_message):
    (tmp_path / "form.toml").write_text(text)
    with pytest.raises(ConsentFormError, match=expected_message):
        read_form(tmp_path / "form.toml")


def test_choices_come_from_the_ledger_and_then_from_the_form(shared_cluster, tmp_path):
    resident = shared_cluster.connect_resident("r0")

    def grant_purpose(name):
        return shared_cluster.run_command("consent", "grant", "r0", "--purpose", name)

    def list_purposes():
        return [(option.name, option.is_listed) for option in resident.get_choices().purposes]

    for name in ("planing", "planning, research"):
        assert "purposes ('planning')" in get_error_line(grant_purpose(name))
    assert "1 to 200 characters each, not 300" in get_error_line(grant_purpose("x" * 300))
    assert grant_purpose("HEALTH").stderr.startswith("Warning: 'HEALTH' is not among")
    assert list_purposes() == [("planning", True), ("HEALTH", False)]
    assert len(shared_cluster.connect_resident("r1").get_choices().purposes) == 1

    refusal = get_error_line(shared_cluster.run_command("form", "publish", EXAMPLE_FORM_PATH))
    assert "'node-0000', which is not a data node" in refusal
    form_text = EXAMPLE_FORM_PATH.read_text("utf-8").replace("node-0000", "node-0")
    (tmp_path / "form.toml").write_text(form_text, "utf-8")
    assert shared_cluster.run_json("form", "publish", tmp_path / "form.toml") == {"version": 1}
    assert list_purposes() == [("planning", True), ("HEALTH", True), ("research", True)]
    assert resident.get_choices().holder.organization == "Example Community Centre"
    assert "is not among" in get_error_line(grant_purpose("marketing"))

    (tmp_path / "form.toml").write_text(shared_cluster.run_command("form", "show").stdout)
    assert shared_cluster.run_json("form", "publish", tmp_path / "form.toml") == {"version": 1}
    shared_cluster.export_ledger()
