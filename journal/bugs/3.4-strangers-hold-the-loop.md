# 3.4: anyone could freeze a host for seconds

**How it showed.** Ten connections that pipelined requests for `/metrics` held the loop for 7 s. So did TLS key updates, for 2 s.

**Cause.** The HTTP server answered all that it had buffered. TLS was rationed only during handshakes, and tenants are charged by plain
bytes, so records with little or no data were free.

**Fix.** The HTTP server begins one request in each turn of the loop, over all connections. More than 16 key updates in one read close
a connection. That leaves records of one byte, padding and the like, so unwrapping is also timed on ports that are open to anyone. A connection
that took far longer than its bytes account for is read 512 bytes at a time, and so are all such ports' connections for the rest of a turn
that has lost 2 ms. They are not made to wait, since epoll reports in a fixed order and the last would starve.

**Test.** `tests/os/strangers_test.cc`. The simulation has neither HTTP nor TLS.

**Cost.** Two readings of the clock for each read of a tenant's TLS connection. Without TLS, a `GET` or a `SET` pays nothing.
