"""The relay process: fans out queries and adds masked vectors."""
