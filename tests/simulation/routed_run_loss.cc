#include "tests/simulation/routed_run_loss.h"

#include <cstring>
#include <string_view>

#include "engine/exchange/attempt_frame.h"
#include "engine/protocol/message_codec.h"
#include "engine/round/round_task.h"

namespace neroli::simulation {

bool remove_routed_run(std::string& message) {
  std::string_view routed_runs = message;
  if (take_trailer<SearchMessageType>(routed_runs) != SearchMessageType::kAttemptFrame)
    return false;
  const auto trailer = take_trailer<FrameTrailer>(routed_runs);
  if (!has_routed_runs(trailer.kind)) return false;
  take_suffix(routed_runs, trailer.summary_size);
  if (routed_runs.empty()) return false;
  const std::size_t routed_run_end = routed_runs.size();
  const auto routed_run = take_trailer<RoutedRunTrailer>(routed_runs);
  take_suffix(routed_runs, routed_run.size);
  message.erase(routed_runs.size(), routed_run_end - routed_runs.size());
  return true;
}

bool divert_routed_run(std::string& message) {
  std::string_view routed_runs = message;
  if (take_trailer<SearchMessageType>(routed_runs) != SearchMessageType::kAttemptFrame)
    return false;
  const auto frame = take_trailer<FrameTrailer>(routed_runs);
  if (!has_routed_runs(frame.kind)) return false;
  take_suffix(routed_runs, frame.summary_size);
  if (routed_runs.empty()) return false;
  auto trailer = take_trailer<RoutedRunTrailer>(routed_runs);
  if (trailer.tag >= kFirstCopyTag) return false;
  trailer.tag = kFirstCopyTag;
  std::memcpy(&message[routed_runs.size()], &trailer, sizeof(trailer));
  return true;
}

}  // namespace neroli::simulation
