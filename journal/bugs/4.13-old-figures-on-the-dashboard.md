# 4.13: the dashboard showed old figures as current

**How it showed.** All green for 76 s over a cluster that was down.

**Cause.** The server rested four times as long as its last look had taken, so one slow look hid the next minute. The page never checked the age of what it got.

**Fix.** The rest goes by the number of hosts. Each answer says how much longer it is current, counted from the start of its look, and the page greys out after that.
A look during which the server stood still is made again.

**Test.** `test_it_greys_out_while_etcd_hangs_and_soon_tells_of_dead_hosts`.

**Cost.** A fleet that is slow to answer is asked more often.

**Wrong guess.** Comparing the figures' time with the browser's clock would trust two wall clocks.
The first test counted on a hung etcd alone to age the figures. A look then takes 3 s, so they reach 8 s only by chance, and it failed under ThreadSanitizer. It now delays the page's requests too.
