"""The choiceledger command."""
