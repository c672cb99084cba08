# 25.43: reads hung if io_uring could be set up but not entered

**Found by** a test under a filter that allowed only some of io_uring's calls.

**The cause.** `Ring::Submit` ignored the error, and tried again every millisecond for ever.

**The fix.** It tries again only if the kernel is busy or short of memory. After any other error it logs that once, and hands its reads to the threads, which then do all of that loop's reading.

**The test.** `DiskTest.ThreadsReadIfTheRingCannotBeEntered`.
