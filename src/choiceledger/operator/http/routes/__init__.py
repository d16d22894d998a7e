"""One module for each group of routes. The server registers the `ROUTES` of every module."""
