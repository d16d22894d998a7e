"""The commands of administrators and operators."""
