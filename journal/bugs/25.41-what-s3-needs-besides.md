# 25.41: S3 behind a proxy, a private authority or the wrong region

**Found by** a test of the archive by a model that had not written it.

| how it showed | now |
| --- | --- |
| `http_proxy` diverted requests, though the header said that nothing comes from the environment | libcurl is told to use no proxy |
| a private authority could not be named | `AWS_CA_BUNDLE` names it, for each host and command |
| a wrong region gave a bare 301 | the error says to set `AWS_REGION`, and to what if the store says |
| a session token expired unnoticed | `archive set`, `archive show` and `doctor` warn from the start, since a token does not say when it ends. The error says how to replace it |
| a restore ignored fresh credentials | if the store refuses the cluster's, a restore or a rewind tries those of its environment |

**What lost.** Preferring the environment's credentials. An operator's shell may have another account's, and a restore that worked would then fail.

**The tests.** `TemporaryCredentials.*`, `RealStore.AWrongRegionAndAnExpiredTokenGetTheirRemedies` and `RealStore.NoProxyIsTakenFromTheEnvironment`. The private authority has none.
