# 27.2: A half-written file stayed in a second data folder

**Found by** seed 26101564, on 1cbb4481.

A host keeps its list of the clock's steps in its first sound folder, and removed a half-written one only there. In that seed it did without its first folder for one start, was stopped as it wrote the list in the second, and then had the first again. The file holds nothing of any tenant's.

**Fix.** Each start removes it from every folder that it can use.
