// purge/holders.h: the changes to a database's record that keep its list of holders true.
#pragma once

#include "catalog/records.h"

namespace neap::purge {

// A new database's holders start from the clock of the command that created it. Before it takes its
// first write they are held to a second clock, so that one that is fast claims nothing.
void NoteBeginning(catalog::Database& record, Instant now);

// Every holder has been seen to be purged through `reached`.
void NoteReached(catalog::Database& record, Instant reached);

// `host` has found some of the database on its disk, purged through `reached`, though the record
// had let it go, struck it off, or noted a later time. It is a holder from then on.
void NoteFound(catalog::Database& record, const NodeName& host, Instant reached);

// A holder that leaves the in-sync set gets no more rewrites, so it stays at `at_most` or before.
// That is what shows it to be late while it is away. `next` may drop the database.
void NoteDepartures(const catalog::Database& current, catalog::Database& next, Instant at_most);

// `host` was removed from the cluster before it had erased its replica. It no longer makes the
// database late, but is named until it has erased that, or an operator says it was wiped.
// It must be no member, and have been none for a lease: elections count on any primary that may
// have one being a holder.
void StrikeOff(catalog::Database& record, const NodeName& host);
// It has rejoined the cluster, so it can be waited for again.
void Reinstate(catalog::Database& record, const NodeName& host);
// Whether `removed` has the host, or a former folder of its.
[[nodiscard]] bool LeftBehindBy(const catalog::Database& record, const NodeName& host);
// Every disk that it ever had.
void NoteWiped(catalog::Database& record, const NodeName& host);

}  // namespace neap::purge
