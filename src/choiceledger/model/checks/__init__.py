"""Checks of a model that need no diaries, and so precede any charge."""
