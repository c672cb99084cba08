# 29.2: A purge spares a key that has just expired (open)

**Found by** seed 29101224 on 1c360849.

One host of three had started with a clock that was 0.9 s slow, and it led the database. Another was down, and the third had just restarted. A key expired, and half a second later `db purge --wait` began. It ended with the value still in a file.

A purge goes by the database's time. That lags while only two clocks are heard and they differ, so that no key ends early. By that time the key had yet to expire.
In the directed test the lag is 0.39 s, and the time that the purge reports is that earlier one, so a receipt would be true. Deletes and overwrites are dated by the same time, and are not spared. With an error of 2 s that test does not show it.

**No fix has been tried.** The purge could go by the latest time that it may be, `PrimaryClock::lag()`. But the other clock may be a year fast, so the purge would have to wait until the doubt ends, and then ask again.
That changes a message of the primary's, and makes purges wait where they work today.

The simulation's check is unchanged. `OneWrongClock.NorShouldItSpareAKeyThatHasJustExpired` is the expected failure.
