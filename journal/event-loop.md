# The event loop: epoll directly, not Asio

## The problem
A host should answer a GET in half of Kvrocks's 18 us of CPU, hold 10,000 idle connections cheaply, and set and cancel a timer
for every call between nodes. Batching also needs a callback that runs after the events that are ready now. The plan was Boost.Asio.

## Options
Asio has two ways to read. `async_read_some` holds a buffer for each waiting connection. `async_wait` allows one shared buffer, but
re-arms the socket with `epoll_ctl` on every wait. Level-triggered epoll shares a buffer and needs only `recv` and `send`.

Server CPU for a request, with a server that only answers `+OK`, under `redis-benchmark -c 64 -n 200000`. Three alternating rounds
on a busy 32-vCPU machine:

| loop | us a request | buffers for 10,000 idle connections |
| --- | --- | --- |
| Asio, `async_read_some` | 8.05, 6.68, 8.13 | 160 MiB at 16 KiB each |
| Asio, `async_wait` | 7.78, 7.04, 9.01 | one |
| ours | 7.89, 6.90, 7.93 | one |

Setting and cancelling a 5 s timer beside 24,000 pending ones: `steady_timer` 789 ns, our indexed heap 75 ns.

## The choice, and a wrong guess
The loop was written first, on the guess that the third system call would cost a tenth or more. It costs 0 to 14% here, which is within the
noise: nearly all of the time is the kernel's TCP. So sockets alone would not have justified leaving Asio. What does is the rest: timers ten times
cheaper, `CLOCK_BOOTTIME` for leases, and a fixed order in each turn (sockets, finished work, timers, batches). After a pause, heartbeats that
have arrived are then seen before timeouts fire. It is about 250 lines. Beast still parses and prints HTTP, over our streams.

## TLS
Both ends in one process, on loopback:

| | CPU for a connection | MB per CPU-second |
| --- | --- | --- |
| proof of the secret, then plain | 115 us | 3,225 |
| TLS 1.3, mutual, AES-128-GCM | 3,931 us | 1,518 |

That is why loopback uses the proof and not a TLS handshake, and why connections between machines should be kept and reused.
