"""The messages and links between operators, relays and data nodes."""
