# 25.42: any error at an import's login was called a wrong password

**The cause.** An error may quote the password, so `SourceLink::LogIn` showed none of them.

**The fix.** Only `WRONGPASS`, and Redis 5's `invalid password`, are called that. Any other is shown as far as its first quotation mark, or the password if that comes sooner.

**What remains.** A source that wants a client certificate still can't be reached. Import its file.

**The test.** `test_a_login_that_fails_otherwise_says_why`.
