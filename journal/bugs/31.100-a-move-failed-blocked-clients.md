# 31.100: a move failed clients that were blocked on a list with a short TTL

**Found by** the model that fixed [30.25](30.32-a-split-forgot-who-was-waiting.md), whose case outlived that fix.

**How it showed.** Eight workers waited on a list to which each push gave a second to live. Nothing expired, yet at each `db move`, and each move by the controller, up to seven got `TRYAGAIN the wait was interrupted`.

**The cause.** An heir had the lines, but could not tell a handover from a crash. So it went by the traces of pushes that other workers had taken, any of which might have expired unseen.

**The fix.** As a primary pauses, it tells its followers which clients have kept their places, and gives them the expiring collections that some have yet to see. If it serves on, it takes that back before its next entry. After a crash there is no such word, and the error stays. This is from format 7.

**The cost.** One more message to each follower in a handover with blocked clients, of about 10 bytes for each.

**The test.** `BlockedThroughSplitsTest.AShortLivedPushThatAnotherTookFailsNoneInAMove`.
