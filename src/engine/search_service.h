#pragma once

#include <memory>
#include "engine/protocol/search_tuning.h"
#include "jobs/search_service.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

std::unique_ptr<SearchService> create_search_service(Environment& environment, Gatherer& gatherer,
                                                     SearchHost& host,
                                                     const SearchTuning& tuning = {});

// The same without drivers, for a worker.
std::unique_ptr<MemberService> create_member_service(Environment& environment, Gatherer& gatherer,
                                                     MemberHost& host,
                                                     const SearchTuning& tuning = {});

}  // namespace neroli
