# 25.41: S3 behind a proxy, a private authority or the wrong region

**Found by** a test of the archive by a model that had not written it.

| how it showed | now |
| --- | --- |
| `http_proxy` diverted requests, though the header said that nothing comes from the environment | libcurl is told to use no proxy |
| a private authority could not be named | `AWS_CA_BUNDLE` names it, for each host and command |
| a wrong region gave a bare 301 | the error says to set `AWS_REGION`, and to what if the store says |
| an expired session token | the error says how to replace it |

**What is left.** Nothing warns before a session token expires, and `db restore --from-archive` uses the cluster's credentials, not fresh ones from its environment. Run `archive set --to` first.

**The tests.** `RealStore.AWrongRegionAndAnExpiredTokenGetTheirRemedies` and `RealStore.NoProxyIsTakenFromTheEnvironment`. The private authority has none.
