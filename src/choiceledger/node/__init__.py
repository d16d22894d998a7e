"""The data node: diary store, import and query handler."""
