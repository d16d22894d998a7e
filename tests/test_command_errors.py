import sys

import pytest

from choiceledger.cli.main import main


@pytest.fixture
def run_main(monkeypatch, capsys, tmp_path):
    def run(*arguments):
        monkeypatch.chdir(tmp_path)
        monkeypatch.delenv("CHOICELEDGER_CONFIG", raising=False)
        monkeypatch.setattr(sys, "argv", ["choiceledger", *arguments])
        with pytest.raises(SystemExit) as caught:
            main()
        return caught.value.code, capsys.readouterr()

    return run


@pytest.mark.parametrize(
    ("command", "expected_status", "expected_cause"),
    [
        ("fitt", 2, "No such command 'fitt'"),
        (
            "validate base --purpose planning",
            2,
            "'--epsilon'. (see `choiceledger validate --help`)",
        ),
        ("consortium issue authority", 2, "Choose from: operator, relay"),
        ("job list", 1, "no client configuration"),
        ("audit verify absent", 1, "absent: No such file or directory"),
        ("audit verify absent --genesis-hash 0", 1, "is not 64 hexadecimal digits"),
    ],
)
def test_failure_prints_one_line(run_main, command, expected_status, expected_cause):
    status, output = run_main(*command.split())
    [line] = output.err.splitlines()
    assert (status, output.out) == (expected_status, "")
    assert line.startswith("Error: ") and expected_cause in line


def test_help_lists_the_commands(run_main):
    status, output = run_main("job", "--help")
    assert status == 0 and "cancel" in output.out
    status, output = run_main("job")
    assert status == 2 and "cancel" in output.err
