"""Raft with recovery from old or empty disks. Payloads are opaque to this package."""
