#pragma once

#include <cstdint>

#include "jobs/search_method.h"
#include "puzzle/representation_kind.h"

namespace neroli {

// What a job computes. Every option enters the job ID.
struct JobOptions {
  std::uint64_t max_positions = 0;  // The job fails beyond this count. 0: no limit.
  bool find_hardest_start = false;
  bool force = false;  // Search even if a stored result exists.
  RepresentationKind representation = RepresentationKind::kAuto;
  bool analyze = false;
  bool solution_only = false;  // The search ends at the first goal depth, and reports no counts.
  double max_seconds = 0;      // The job fails after this much search time. 0: no limit.
  SearchMethod method = SearchMethod::kAuto;  // Any other needs solution_only.

  [[nodiscard]] bool needs_search() const {
    return force || representation != RepresentationKind::kAuto || method != SearchMethod::kAuto;
  }
  bool operator==(const JobOptions&) const = default;
};

inline constexpr double kMaxSearchSeconds = 1e9;

// `Message` is stored::JobOptions, or stored::JobRecord, which has the same fields inline.
template <typename Message>
void encode_options(const JobOptions& options, Message& message) {
  message.set_max_positions(options.max_positions);
  message.set_find_hardest_start(options.find_hardest_start);
  message.set_force(options.force);
  message.set_representation(static_cast<std::uint32_t>(options.representation));
  message.set_analyze(options.analyze);
  message.set_solution_only(options.solution_only);
  message.set_max_seconds(options.max_seconds);
  message.set_method(static_cast<std::uint32_t>(options.method));
}

template <typename Message>
JobOptions decode_options(const Message& message) {
  return {.max_positions = message.max_positions(),
          .find_hardest_start = message.find_hardest_start(),
          .force = message.force(),
          .representation = static_cast<RepresentationKind>(message.representation()),
          .analyze = message.analyze(),
          .solution_only = message.solution_only(),
          .max_seconds = message.max_seconds(),
          .method = static_cast<SearchMethod>(message.method())};
}

}  // namespace neroli
