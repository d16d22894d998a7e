"""Exports of the ledger, and their offline verification."""
