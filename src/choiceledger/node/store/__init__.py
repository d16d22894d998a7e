"""The diary store on a node's disk."""
