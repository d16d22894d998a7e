"""Whether the duration of an answer reveals anything about a diary."""
