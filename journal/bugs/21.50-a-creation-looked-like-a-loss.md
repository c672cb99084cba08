# 21.50: a creation made the catalog look lost

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** While databases were being created, 16 of 403 runs of `doctor` said that the catalog lacked one, and advised a rebuild.

**Cause.** `SurveyFleet` lists the catalog, and then asks the hosts.

**Fix.** If the hosts have a database that the listing lacks, it lists the catalog again. Looking each one up would take thousands of calls after a real loss.

**Why it was missed.** The simulation does not judge what a survey says while commands run.

**Tests.** `CrossingTest.ADatabaseThatIsCreatedDuringASurveyIsNotCalledLost`, which pauses the survey at each of its calls.

**Cost.** A second listing, only when the first lacks something.
