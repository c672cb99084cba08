# 25.42: any error at an import's login was called a wrong password

**The cause.** An error may quote the password, so `SourceLink::LogIn` showed none of them.

**The fix.** Only `WRONGPASS`, and Redis 5's `invalid password`, are called that. Any other is shown as far as its first quotation mark, or the password if that comes sooner.

**A source that wants a client certificate** could not be reached at all. `--cert` and `--key` now give one. They travel with the authorities, as one PEM text, so a primary that follows the source shows it too.

**The tests.** `test_a_login_that_fails_otherwise_says_why` and `test_a_source_that_wants_a_certificate_is_shown_one`.
