"""Turns a diary file of any layout into blocks of trips."""
