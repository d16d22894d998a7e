"""The compiled likelihood kernel. docs/models.md describes the method."""
