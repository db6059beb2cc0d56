#pragma once

#include <memory>
#include <string>

#include "cluster/job_listing.h"

namespace neroli {

// Returns the part of `all_jobs` that `owner` can reach. The job of another owner gets the reply
// and the rounds of an unknown ID, because a designer can compute the ID for a puzzle and a key.
// The references must outlive the result.
std::unique_ptr<JobAccess> create_owner_access(RecordContext context, Replicator& replicator,
                                               JobListing& listing, JobAccess& all_jobs,
                                               std::string owner);

}  // namespace neroli
