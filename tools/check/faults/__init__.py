"""The fault run: real processes under load, real faults, and a check of every promise."""
