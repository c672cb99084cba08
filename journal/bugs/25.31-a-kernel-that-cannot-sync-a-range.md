# 25.31: Nothing was flushed where the kernel can't sync a range

**Found by** a test in other surroundings, by a model that had not written the code.

Background writes call `sync_file_range`, so that they reach the device in their turn. Some sandboxes lack that call. Every such write then failed, while the log, which doesn't use it, went on taking tenants' writes.

**Fix.** The call only sets the pace, and a file is synced before anything rests on it. So `ENOSYS` is no failure.

**Test.** `DiskTest.AKernelThatCannotSyncARangeStillTakesWrites` fails without the fix.
