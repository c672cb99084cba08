# 13.1: a crowd that reconnects over TLS never got in

10,000 clients dial one host at once. Each gives up after 2 s, and dials again. The host spent all of its time on handshakes, and finished few.

The loop took four steps of handshakes in a turn, from whichever sockets epoll named. A handshake has two steps, and the second, which is cheap,
waited behind thousands of first steps. By its turn the client had gone, and the first step's millisecond was wasted. It is
[the same storm](../handshake-storms.md#what-they-share) as those between members: a timeout threw away work that the next try had to repeat.

## The fix

`os::Handshakes` takes every step of a tenant's handshake off the loop, and orders them:

1. A handshake that has begun goes before a new one.
2. A client that hangs up while it waits is dropped with no work done. epoll says so, at no cost.
3. Once the oldest new client has waited 200 ms, the newest goes first. In order of arrival, a queue as long as the timeout would again serve only
   those who are about to leave.

Members' handshakes stay on the loop, four in a turn, and no longer share those four with tenants.

| one run each, on 32 cores at a load of 60 to 70 | 40 at a time | all at once |
| --- | --- | --- |
| c50e703 | 3 s | 4,037 had got in after 19 s |
| with the fix | 8 s | all, in 5 s |

The machine was far too busy for the first column to mean anything. The three rules and the threads were not measured apart, nor were Valkey and the neighbours' p99.

## Not built

Resuming sessions. TLS 1.3 still exchanges keys when it resumes, and that was [85% of a handshake](../handshake-storms.md). A host that shows tenants and members
one certificate would also need separate ticket keys, or a tenant's ticket could pass for a member's.

The simulation has no TLS and no CPU, so it can't meet this. The tests are `tests/os/handshakes_test.cc` and `FinishesAHandshakeBeforeItBeginsThoseOfACrowd`.
