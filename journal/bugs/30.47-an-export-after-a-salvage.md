# 30.47: after a salvage, an export for Valkey had Redis's form

**Found by** a test of operators' commands on real processes, by a model that had not written them.

**Cause.** The file's version depends on whether any field expires. The export found hashes through the entry that names their key, which a salvage may give up, and only a rewrite puts back.

**Fix.** If any collection lacks that entry, it looks at every key instead.

**Test.** `SalvagedCollections.AreExportedInTheFormThatIsAskedFor`.

**Cost.** Such an export reads its local copy of the files twice.
