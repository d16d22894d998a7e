"""Builds response documents from the ledger, and tasks from requests."""
