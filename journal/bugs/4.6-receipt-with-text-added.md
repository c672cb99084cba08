# 4.6: a receipt with claims added was called sound

**How it showed.** Text above or below the signed part did not stop `receipt verify` from succeeding.

**Cause.** S/MIME signs one part of a message, and ignores its preamble, its ending and further headers.

**Fix.** After the signature is checked, the message is written again from the signature and the signed text. The two must be equal, but for
white space, a byte order mark and the random boundary. Looking only above and below would have missed the signature's own headers.

**Test.** `tests/os/signing_test.cc`, which adds words at the start and the end of every line.

**Cost.** A receipt that has been wrapped in a mail, with its headers, no longer verifies. The file itself does.
