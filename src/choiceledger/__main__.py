"""Entry point of `python -m choiceledger`."""

from choiceledger.cli.main import main

main()
