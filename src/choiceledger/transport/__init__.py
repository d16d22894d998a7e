"""Identities, credentials, mutual TLS and framing."""
