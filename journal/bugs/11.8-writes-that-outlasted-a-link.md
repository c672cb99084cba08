# 11.8 and 11.9: a forwarded write that outlasted its link was sent again too readily

**Found by** a tester of the fix for [10.24](10.24-writes-through-a-stalling-host.md), which had caused both.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| 11.8 | A client sent a long pipeline, gave up and closed. After a stall of 2 s its first write undid a newer one. | Its end was queued behind its unread input, so only a reply could show it. The write used to get one, and was now sent again instead. | It gets `TRYAGAIN` if its connection is not being read. |
| 11.9 | Two stalls kept one `INCR` for 6 s, and a client that resends after 5 s doubled it. | Each try had its own 3 s of winding down. | That wait ends 4 s after the request began. |

**Tests.** `DepartedClients.AWriteThatOutlastsAStalledLinkIsNotSentAgainForOneThatMayHaveGone` and `SlowHostTest.TwoStallsInARowDoNotAddUpToFiveSeconds`.

**Cost.** In such a stall a bulk writer gets `TRYAGAIN`, and a second stall can make an outcome unknown. Before 10.24's fix both were unknown.
