"""Tasks that read diaries through queries, and their registry."""
