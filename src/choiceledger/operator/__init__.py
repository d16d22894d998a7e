"""The operator process: consensus driver, query coordinator, HTTP API and web pages."""
