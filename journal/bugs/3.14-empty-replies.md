# 3.14: replies of empty strings or nulls passed their limit

**How it showed.** `SRANDMEMBER` of a set that held only "" returned 150 MB. `SORT ... GET none` built 500 MiB of nulls on nobody's account.

**Cause.** A reply asked for room for its bytes, and none is always to be had. A null did not ask at all.

**Fix.** Both ask for at least a byte, once their command's reply is no longer short. Asking also pays for all that is written so far.

**Test.** `test_a_reply_of_empty_strings_or_nulls_keeps_to_the_limit`.

**Cost.** A `GET` that finds nothing makes one more comparison.
