# 25.34: a split was refused, since it "would need 0B more"

**Found by** CI, whose disk had under 4% free.

**The cause.** A host is *nearly full* once it has less than 4% of its disk to spare, which is 40 GB of a terabyte. That is a rule for placing new replicas. The command and the controller also took it to mean that no split fits.

**The fix.** Both go by bytes alone: a split needs less than the host has to spare. A host that has nothing to spare is refused in those words. A host whose folders are all nearly full now reports what they can still take, as a host with one folder did.

**Why it was missed.** The simulated disks were either empty or within kilobytes of full. They can now hold other programs' bytes.

**The test.** `SplittingTest.ADiskThatIsNearlyFullHasRoomForASmallOne`.
