"""The commands of the host of a data node or a relay."""
