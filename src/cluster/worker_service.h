#pragma once

#include <memory>

#include "jobs/search_service.h"

namespace neroli {

// Runs the protocols of a worker: it joins the cluster, and searches for the nodes' drivers.
// Precondition: environment.is_worker(). Destroy it only after the event loop has stopped.
std::unique_ptr<MemberService> create_worker_service(Environment& environment,
                                                     const MemberServiceFactory& create_members);

}  // namespace neroli
