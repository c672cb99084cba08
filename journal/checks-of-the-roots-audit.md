# The audit of the four roots
