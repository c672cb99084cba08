# 3.1: one call of `bit.tohex` killed host after host

**How it showed.** `EVAL_RO "return bit.tohex(1, -2147483648)" 0`, through a host that forwards, killed two hosts of three.

**Cause.** lua-bitop negates a negative width. That overflows for the least, and it then writes outside its buffer. The forwarding host
sent the read on to the next primary, as it does any read whose primary has gone.

**Fix.** A guard wraps the width to 32 bits, as the library does, and clamps it to 8. A batch that has a script is not sent again after
its primary has stopped answering: it gets `TRYAGAIN`. Other reads still are, or every failover would fail those under way.

Redis's other fixes to Lua were gone through from memory. They need `load`, `setfenv`, `newproxy`, `__gc`, a text of 2 GiB, or its own
`cjson`, `cmsgpack` and `struct`, and a script here has none of those. `unpack` was guarded already.

**Test.** `transcripts/scripts.txt`, and `AccessTest.AScriptIsNotSentOnFromAPrimaryThatStoppedWithIt`. The simulation runs no such scripts.

**Cost.** An `EVAL_RO` that is at the primary when that fails, and the reads pipelined with it, get `TRYAGAIN`.
