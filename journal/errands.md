# Errands
