"""The shared consortium of docs/shared-consortium.md."""
