# 25.21: an import dropped the `SELECT` numbers that were empty

**Found by** a test of imports by a model that had not written them.

**The cause.** A snapshot names only the numbers that have keys, and the import made families up to the highest of those. A worker whose queue was drained then could not `SELECT` its number.

**The fix.** An import from a server asks for `databases`, and makes that many families, up to 64. A file does not say, and nor does a server that forbids `CONFIG`. Those get Redis's default of 16, unless `--families` names them.

The command also warns of what no snapshot holds: the source's users, eviction policy and keyspace notifications. If it may not ask, it says that the source may have them. It asks on a connection of its own, so that a proxy which hangs up on `CONFIG` fails no import.

**What lost**, untried. Making a family at the first `SELECT` would let any tenant change the catalog.

**The cost.** Most imported databases have 16 families, where they had one. That was not measured.

**The tests.** `test_empty_numbers_come_over_and_what_does_not_is_named` and `test_a_file_gets_the_usual_numbers_unless_they_are_named`.
