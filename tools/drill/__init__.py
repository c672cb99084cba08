"""A power loss on real processes, beside the simulation of the same fleet."""
