# 7.4: old credentials outlasted a rotation, and `init` made a second authority

**How it showed.** Both were found by reading, and then by their tests. A connection that was made with leaked credentials stayed open
after step 3, which did not say so. `neap init`, run again while `authority/` was kept elsewhere, gave new machines another cluster's credentials.

**Cause.** Credentials were checked only in the handshake. `init` made an authority wherever there was none.

**Fix.** A member's connection remembers the authority or secret that it was accepted by, and fails at its next read once the node no longer
accepts that. `init` refuses a folder that has a cluster file and no authority.

**Test.** `RotationTest.EndsOnlyTheConnectionsThatWereMadeWithWhatIsNoLongerAccepted` and `test_init_run_again_makes_no_second_authority`.

**Cost.** A node's own old links can't be told from a thief's. So at step 3 each is dialled again once, and a write that is under way on one may get
`ERR outcome unknown`. Each read from a member compares a few short strings.
