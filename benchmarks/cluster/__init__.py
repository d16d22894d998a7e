"""Throughput and latency of running consortia."""
