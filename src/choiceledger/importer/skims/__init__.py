"""Zones and skims, which give every mode's attributes to a trip."""
