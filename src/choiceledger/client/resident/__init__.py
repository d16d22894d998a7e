"""A resident's client: signed requests, rule checks and statements as text."""

from choiceledger.client.resident.client import PrivateLink, ResidentClient

__all__ = ["PrivateLink", "ResidentClient"]
