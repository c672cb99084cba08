# 32.162: a site's restore fell back across a split, and gave nothing

**Found by** a test of the fix by a model that had not written it. That fix, of [31.230 and 32.1](31.230-a-restore-stopped-at-a-damaged-snapshot.md), caused it.

**How it showed.** After a split, one file of the parent was damaged. `archive restore --accept-loss` failed with `its partitions do not cover each slot once`. Before that fix it gave the last moment before the split.
Damaged or missing snapshots of the parent did the same, at a first split or a later one.

**Cause.** The search went back to a snapshot from before the split, whose log leads up to the mark. All of that reads back whole, so the search ended there. But a copy takes its slots from its snapshot, and these overlap the child's.

**Fix.** A mark's routes count as damaged unless their snapshots have each slot once. So the search goes on to earlier moments, and the error names the damaged snapshot. A partition only gives slots up, so it is enough to count them. Every search for a mark has this check, a rewind's proof too. The search by time already wants all slots at the route's end.

**Test.** `HarmedSplitOfALostSite`: files and snapshots, damaged and missing, from one partition to two and from two to four. All eight fail without the fix.

**Cost.** Such a restore leaves out the writes since the split, though the logs have them. To keep them, the replay would have to give up the slots as the parent did.
