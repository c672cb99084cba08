# 9.306: one clock that was past the certificates' end stopped a database

**Found by** a tester of the core.

**How it showed.** With TLS, one host's clock went 1,100 days ahead. Its databases were no longer purged, and after 25 MB their writes were refused.

**Cause.** A certificate's end was judged by the local clock, at each handshake. That host could make and take no new connection, while its open links kept it in sync or in office. The simulation has no TLS.

**Fix.** While its clock is past the end of its own certificate, a node judges by the last reading that was not, plus the time that has passed since. A real end is still met on time.
A clock that was wrong all along, and reaches the end early, leaves the host unable to dial. The fixes of [9.304](9.304-a-backup-that-cannot-dial.md) and [9.305](9.305-a-primary-cut-off-from-the-pool.md) then keep its databases going.

**Test.** `test_one_clock_that_leaps_past_the_end_of_the_certificates_stops_nothing`.

**Cost.** A clock that was slow, and is put right to a time past the end, lets its node take ended certificates for as long as it had been slow by.

**Rejected.** Judging by the peers' clocks. A host that only backs databases has no links to hear them on, and could no longer dial any.
