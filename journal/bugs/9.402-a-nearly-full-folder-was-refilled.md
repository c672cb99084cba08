# 9.402: a nearly full folder was given replicas and shed them again, without end

**Found by** a tester of the fix for 8.102. The bug is older than that fix.

**How it showed.** Another program filled one of a host's two disks to 97%. The folder shed its replicas, and from then on about five databases moved in every 10 s.

**Cause.** The host offered its other folder's room, but put each newcomer where there was most free space for each replica. That was the emptied folder, which then shed it.

**Fix.** Both decisions use one measure, `files::HeadroomBytes`: the room before a folder is nearly full. So a folder that is close to that point loses too.

**Test.** `Folders.OneThatIsNearlyFullIsGivenNoReplicaThoughItHasTheMostRoomForEach`.

**Cost.** None.
