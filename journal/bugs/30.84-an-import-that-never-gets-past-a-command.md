# 30.84: An import tried one large command for ever

**Found by** a test of limits by a model that had not written the import.

The source copied a set of 3 million members. The primary spent a whole core on that command for as long as it was watched, and `doctor` exited 0.

**Cause.** `Importer::Pump` took every failure for a passing one.

**Fix.** The import uses the rule that tenants' requests already had, `FinalIfHopeless`: what has outgrown its tenant's memory, or worked for most of its 4 s by itself, would do so again.
Any commands before it in that transaction are applied first, so the database stays as the source was just before. The import then stops and says so.

**Cost.** None for an import that fits.

**Test.** `LiveImport.StopsJustBeforeACommandThatCanNeverFit`, which meets the limit on memory. The one on time was shown on real processes, with the same `COPY`.
