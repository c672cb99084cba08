# 31.2: A write behind a failed `AUTH` went to the old family

**Found by** a test of the promises about connections, by a model that had not written them.

A cluster client pipelined `AUTH acme/cluster/2` and a write, while its host heard neither etcd nor the database's hosts. The `AUTH` got `TRYAGAIN`, and the write overwrote a key of family 0.

**Cause.** `LogIn` closed the connection only if the database would have changed.

**Fix.** It does so if the family would have, too. It costs nothing.

**Test.** `RightAnswers.WritesBehindAnAuthThatCouldNotBeCheckedDoNotGoToTheOldFamily`.
