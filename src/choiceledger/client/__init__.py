"""The Python API, results and reports."""
