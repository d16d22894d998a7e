"""The documents of the HTTP API, shared by operators and clients. Nothing here imports NumPy."""
