"""Reads the files of a node host. Its errors quote diary values, so they never leave the node."""
