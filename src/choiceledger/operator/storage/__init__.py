"""An operator's files: the log, its caches, snapshots and backups."""
