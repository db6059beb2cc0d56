#pragma once

#include <functional>
#include <memory>
#include "jobs/job_service.h"
#include "jobs/record_validation.h"
#include "jobs/search_service.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// Starts the protocols of one node; call it on the event thread. `environment` and `store` must
// outlive the service. A result is committed only if `validator` accepts its record.
// While `is_opening_store` returns true, the other nodes omit this one from their searches.
std::unique_ptr<JobService> create_job_service(Environment& environment, RecordStore& store,
                                               const SearchServiceFactory& create_search,
                                               RecordValidator validator = validate_record,
                                               std::function<bool()> is_opening_store = nullptr);

}  // namespace neroli
