# 9.111: a backup without etcd took an ended password, and refused the new one

Found by a tester of clients. It is [bug 3.5](3.5-old-passwords.md) by another way in.

**How it showed.** At a backup that could not reach etcd, an ended password logged in, subscribed and heard new messages. The new one got `WRONGPASS`.

**The cause.** A member went by its own record at a login, and asked its primary only about connections that had lasted 2 s. The primary checks each batch's login, but a host subscribes for all of its clients at once, with none.

**The fix.** A backup asks its primary at each login, as a host with no replica does. A connection's first subscription has the primary check its login. And `WRONGPASS` needs the word of etcd or of the primary.

**The tests.** `ChangedUnheard`, in `tests/host/logins_test.cc`.

**The cost.** One round trip for a login at a backup, and up to two for a connection's first subscription. With neither etcd nor a primary, a wrong password gets `TRYAGAIN`.
A backup that reaches neither still lets the old password log in, but it can do nothing.
