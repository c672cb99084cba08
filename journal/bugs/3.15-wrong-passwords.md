# 3.15: wrong passwords for one database kept others from logging in

**How it showed.** Beside 6,000 connections that repeated a wrong `AUTH`, another tenant's first login took up to 12 s.

**Cause.** All stretched hashes waited in one line for the four threads.

**Fix.** Each hash has a line of its own before that one, so a database has one try in the common line at most.

**Test.** `PasswordTest.WrongOnesForOneDatabaseDoNotHoldUpAnother`.

**Cost.** Tries at one chosen password are stretched one at a time, until the host has seen the right one.
