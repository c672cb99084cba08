# 3.11: scripts that were stopped while compiling leaked memory

**How it showed.** A tenant at its share of memory sent scripts with a long string in them. The host grew by 14 MiB a second, for good.

**Cause.** The lexer's buffer belongs to a frame on the stack that is abandoned, so `lua_close` does not know of it.

**Fix.** A sandbox keeps its blocks in a list, and frees them itself (`script/heap.h`). It no longer calls `lua_close`.

**Test.** `tests/redis/sandbox_test.cc`.

**Cost.** 16 bytes for each of Lua's blocks, which scripts were charged already.
