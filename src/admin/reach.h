// admin/reach.h: what hosts can reach. One that answers an operator may yet be cut off from its
// peers or from the catalog, and nothing that it reports unasked would show that.
#pragma once

#include "admin/survey.h"

namespace neap::admin {

// Has the hosts of a few of the survey's ailing databases try each other, and the catalog. In a
// fleet that is well it asks nothing.
Task<> CheckReach(Cluster& cluster, Survey& survey);

}  // namespace neap::admin
