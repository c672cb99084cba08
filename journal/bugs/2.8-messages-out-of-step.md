# Messages were out of step with subscribing

**How it showed.** A new subscriber heard older messages, `UNSUBSCRIBE` dropped counted ones, and after a refused `PSUBSCRIBE` a message
took the place of a reply.

**The cause.** A message went to whoever was subscribed on its host when it was fetched.

**The fix.** One task registers and fetches in turn. A subscription has the numbers of the last messages before it was counted and before it
no longer was, and gets those between. `UNSUBSCRIBE`, `RESET` and `AUTH` wait for the last.

**The test.** `Subscribers.EachHearsJustWhatWasPublishedBetweenItsConfirmations`, `EachMessageIsHeardAsOftenAsPublishSaid` and
`ARefusedOneLeavesNoMessageInPlaceOfAReplyAndHarmsNoOther`.

**The cost.** A fetch gives each message's number only from format 3. Until then a subscriber loses nothing, but may hear a few from just
outside its confirmations. `UNSUBSCRIBE` takes a further round trip to the primary.
