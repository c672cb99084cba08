# 30.31: COMMAND GETKEYS left out the key of STORE

**Found by** a test of clients on real processes, by a model that had not written the code.

`MovableKeys` knew only counted keys and those of `XREAD`. It now also finds the destination of `SORT`, `GEORADIUS` and `GEORADIUSBYMEMBER`, which have the flag `movablekeys`, as in Redis. Routing was not affected, since a command's slots are checked as it uses its keys.

**Test.** The transcript `handshake.txt`.
