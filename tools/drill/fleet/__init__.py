"""Steps of the fleet drill that are not tenants' work. docs/drill.md says how to run them."""
