# 30.104: etcd took a proxy from the environment

**Found by** a test of other environments, by a model that had not written the code.

**How it showed.** With `HTTPS_PROXY` set, as some container runtimes do, the members dialled the proxy, and a new cluster had no catalog.

**Cause.** `neap serve etcd` hands its environment on, and Go heeds that variable for any address but loopback, which is all that the tests use.

**Fix.** It sets `NO_PROXY` and `no_proxy` to `*`, which covers both etcd's peers and its gateway.

**Test.** `test_etcd_is_told_to_use_no_proxy`.

**Cost.** None. No other node uses a proxy.
