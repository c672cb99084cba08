# 7.7: a peer's stuck folder held up fetches from its sound ones

**How it showed.** From reading. A host fetches four large files at a time from one peer, and each from a stuck folder kept its place for 30 s.

**Cause.** The peer queued the read behind the stuck one, and said nothing.

**Fix.** A folder whose oldest call is over 5 s old refuses to serve files, so the fetch goes to another member at once.

**Test.** `Folders.APeerThatFetchesFromOneThatSticksIsToldSoAtOnce`.

**Cost.** None. No wrong guesses.
