# A checker that copes with hot keys and unknown outcomes

## The problem

One checker has to judge both a simulated run of a few thousand operations, 100,000 times over, and a
real run of hundreds of thousands. The load is skewed on purpose, and every failover leaves writes
whose outcome is unknown. Each of those stays concurrent with all that follows it, so the textbook
search (Wing and Gong's, with a memo of states) doubles its work for each.

## Options

- **A separate algorithm for each kind of key**: zones for registers, prefix order for lists, counting
  for counters. Each is near linear. But each is its own proof to get right, and none handles `DEL`
  together with `APPEND`, or a transaction over two keys. Not built.
- **One general search, with hindsight.** Built. The workload writes each token once, so before the
  search starts it is known which writes were seen, and by how many reads. That gives four cuts:
  a value can't be replaced while reads of it are owed; a write that was seen can only step onto its
  own place, by the time that the first read of it returned; values that nobody saw differ only in
  length, so such writes are interchangeable and only the most urgent is tried; and a state reached
  before, with at least as many unknown operations unspent, is not tried again.

A cut can only hide an order, never invent one, so a mistake in one would show as a false alarm. The
risk of a missed fault lies in the model.

## Evidence

- On 100,000 random histories of 4 to 8 operations, from a store that sometimes misbehaves, it agrees
  with trying every order. Each verdict occurs over 10,000 times. This is a unit test.
- Generating and accepting 300,000 operations from 64 clients on 1,000 skewed keys, and then 100,000
  on 4 keys, with stalls in which half of the outcomes are unknown, took 1.5 s together on a busy
  machine. Finding one stale read at the end of 50,000, four times over, took 0.3 s.
- A real history of 181,965 operations from 64 clients, with a host killed and 71 outcomes unknown,
  was read and checked in 0.95 s.

Linearizability lets pipelined requests swap places, since they overlap in time. A connection's order
is checked apart, on counters only. Putting it in the search would have broken the cut that treats
like operations as interchangeable.
