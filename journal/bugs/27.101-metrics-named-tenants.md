# 27.101: metrics named tenants

**Found by** the audit's T12, in seed 2704. Version 0.5 promised that `/metrics` names no tenant, and anyone who reaches that port may read it.
The growth work labelled two series with the names of a host's ten busiest databases, and changed the manual to suit. A database's name is also its tenant's login.

| option | outcome |
| --- | --- |
| Keep the names, and tell operators to close the port | An upgrade would leak them until someone read the changelog |
| Drop the series | A past flood could no longer be traced to one tenant |
| **Label them by id** | Chosen. An id is random, and only an operator can turn it into a name |

The cost: a rewind gives the series a new id, while `db show` keeps giving the first.

**Test.** `test_metrics_give_the_busiest_tenants_by_id_and_name_none`, which fails without the fix.
