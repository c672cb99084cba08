# 9.106: SIGTERM failed read-only scripts that came by an old route

Found by a tester of clients. It is [bug 5.10](5.10-sigterm-and-old-routes.md) by another way in.

**How it showed.** As a host stopped in order, some `EVAL_RO`s through other hosts got `TRYAGAIN`.

**The cause.** Only a write checked first that a stopping host still leads, since a read can be sent again. But a read with a script is not, in case it is what stopped that host.

**The fix.** A script is checked for as a write is.

**The test.** `OldRoute.SoIsAScriptThatOnlyReads`.

**The cost.** One more round trip for such a script, to a host that is stopping, failing or slow.
