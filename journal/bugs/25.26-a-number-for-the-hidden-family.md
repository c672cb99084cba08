# 25.26: a `SELECT` number for the hidden family, and places on the map's edge

**`db show`** numbered every row of its table, and so gave `(members)` a number that `SELECT` refuses. That row now has a dash. The test is `test_the_hidden_family_is_shown_with_no_number`.

**Geo searches are unchanged, and still differ.** Five places at or near longitude 180 and latitude 85.05112878 were searched from each other, in Redis 7.0 and 8.8, which agreed.
Redis misses a place that is exactly on the east or north edge, even with a radius of 20,000 km, unless the centre is on that edge too. From longitude 180 it also misses -180, which is the same spot.
Neap returns every place within the distance. Giving Redis's answers would mean copying its choice of cells in order to leave true matches out, against `test_a_search_reaches_over_the_pole_and_to_the_edge_of_the_map`.
A live import that replays a stored search of such places can therefore store more than its source did.
