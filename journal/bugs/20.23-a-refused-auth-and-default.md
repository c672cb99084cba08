# 20.23: writes after a refused `AUTH` went to the database `default`

**Found by** a test of the promises on real processes, by a model that had not written the code.

**How it showed.** A client of the database `default` sent `AUTH acme:password`, got `TRYAGAIN`, and its next write was stored in `default`.

**Cause.** Such a connection is closed if the login was for another database. `LogIn` went by the user's name, which is `default` in that form of `AUTH`.

**Fix.** It goes by the name that was looked up. So a client that repeats its own login in that form is no longer closed either. Nothing else was tried, and it costs nothing.

**Test.** `Refusals.OneOfALoginClosesTheConnectionIfItWasForAnotherDatabase`, for each form of login. The simulation's clients log in once on each connection.
