# 25.26: a `SELECT` number for the hidden family, and places on the map's edge

**`db show`** numbered every row of its table, and so gave `(members)` a number that `SELECT` refuses. That row now has a dash. The test is `test_the_hidden_family_is_shown_with_no_number`.

**Geo searches** gave more places than Redis, exactly on the map's east or north edge. Longitude 180 and latitude 85.05112878 fall in a cell past the last, which Redis reads only if the centre is there too. From longitude 180 it also misses -180.

Neap's answers were the true ones, and were at first kept. But tenants are promised Redis's replies, and a live import that replayed a stored search could store more than its source did.
So if a place or the centre is exactly on that edge, `Area::Reaches` now asks whether the place is in one of the squares that Redis reads. Any other search is as before, and still reaches over the pole.

`test_the_very_edge_of_the_map_is_searched_as_redis_searches_it` compares 1,500 such searches with a real Redis.
