# What operators see

## Evidence before reassurance
The first `status` printed "0 of 0 serving" and "every deadline is being kept" when no host answered: it
took the absence of a late database for good news. Now "kept" needs every holder to have answered and a
pool that can run, and anything less is "at risk", with the reason. With etcd down, the count of
databases is called complete only while fewer hosts are silent than a database has copies.

It also called every database "late" after a power loss, which is true and useless at 3 a.m. An engine
knows which slices it has put off on purpose, since only those have a trigger after their deadline. So it
reports them apart, with the last one's turn. That gives both "catching up" and the time of the end, and
keeps the lateness alert quiet during a catch-up that is going to plan. On 100 skewed databases with a
30 s interval, polled every 2 s, the predicted end stayed between 00:20:16 and 00:20:18, and the backlog
was gone at the poll of 00:20:16.

## Hosts do the sums
The forecast call first returned a row for each slice, and the record of rewrites has one for each slice
and interval: at 2 PB, 2 million and 28 million rows, for a page that refreshes. Each host now bins its
own, with the code that the simulator uses, and sends a few hundred numbers.

A forecast of each slice's next trigger alone would be wrong just when it matters, because a slice that
catches up returns to its phase within the same interval. So engines run the steering rule forward. Just
after that power loss it gave 66.7 MiB for a fleet of 48.3 MiB.

## Asking 1,200 hosts
We expected 1,200 TLS handshakes at once to overrun the 2 s limit on a call, since they cost the
operator's one thread about 3 s of CPU. Six real hosts under 1,200 addresses, on loopback and on a busy
machine, did not show it:

| at a time | answered | `status` took |
| --- | --- | --- |
| all | 1,200 and 1,200 | 6.1 s and 6.8 s |
| 128 | 1,200 and 1,200 | 5.9 s and 6.5 s |

The bound stays. It costs nothing while hosts answer, and a short round trip is what lets `doctor` judge
a clock. Its price is 2 s for each 128 hosts that are silent rather than refusing.

With 24,000 empty databases on six hosts, `status` took 1.2 s, `doctor` 0.8 s, `why` 0.08 s, and a scrape
of a host with 12,000 replicas 0.05 s. Each is one run, on the same busy machine.

## The dashboard's secret is its path
A cookie is sent to every port of a machine, so on loopback any other user's server could collect it. A
secret path needs no session, and works with `curl`.
