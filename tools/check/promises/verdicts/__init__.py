"""The checks of a record, by subject. judge.py runs them."""
