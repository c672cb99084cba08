# 20.53: the dashboard's pages skipped some databases, and repeated others

**Found by** a walk through the pages of 66 busy tenants, by a model that had not written the dashboard.

**Cause.** Each page was cut, by its offset, from an order made afresh out of live sizes and states.

**Fix.** The server keeps the order that a first page was cut from, and the page names it when it asks for a later one. Rows still have current figures.
The 32 orders that were used last are kept. A walk whose order has gone begins again at the first page, rather than skip anything.

| other way | why not |
| --- | --- |
| Sort by name | Those in trouble would no longer come first |
| Go on from the last row's size | A database that grows past that row is still skipped |
| Send the browser every name | Megabytes a second, in a large fleet |

**Why it was missed.** The one test of pages had idle databases.

**Test.** `test_pages_show_each_database_once_while_their_order_changes`.
