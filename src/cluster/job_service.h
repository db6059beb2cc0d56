#pragma once

#include <functional>
#include <memory>
#include "jobs/job_service.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// Starts the protocols of one node; call it on the event thread. `environment` and `store` must
// outlive the service.
std::unique_ptr<JobService> create_job_service(Environment& environment, RecordStore& store,
                                               const SearchServiceFactory& create_search);

}  // namespace neroli
