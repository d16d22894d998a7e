"""The state of residents: consent, allowances and moves."""
