"""Bounds the rate, concurrency and memory of clients' requests."""
