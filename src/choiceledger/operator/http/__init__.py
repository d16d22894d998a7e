"""An operator's HTTPS API and web pages."""
