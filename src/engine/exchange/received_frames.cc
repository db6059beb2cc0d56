#include "engine/exchange/received_frames.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/resources/run_kind.h"

namespace neroli {
namespace {

// Throws CorruptDataError or StorageError.
std::vector<ReceivedRun> decode_received_runs(
    const Frame& frame, Slot slot, RunStore& run_store,
    const std::shared_ptr<AttemptByteCounter>& run_bytes) {
  std::vector<ReceivedRun> runs;
  const RoutedRunHandler add_run = [&](const RoutedRunTrailer& trailer, std::string_view content) {
    if (trailer.role == kHeaderRole) {
      runs.push_back({trailer, nullptr, std::string(content)});
      return;
    }
    const RunKind kind = get_run_kind(kRunRoles[trailer.role], trailer.tag);
    runs.push_back({trailer, run_store.add_run(parse_run(content), run_bytes, kind), {}});
  };
  std::string_view payload = frame.payload;
  take_suffix(payload, frame.trailer.summary_size);
  visit_routed_runs(payload, [&](const RoutedRunTrailer& trailer, std::string_view content) {
    if (trailer.destination == slot && trailer.tag != kDirectTotalTag)
      unpack_routed_run(trailer, content, add_run);
  });
  return runs;
}

}  // namespace

ReceivedFrames::ReceivedFrames(Executor& compute_executor, const NodeResources& node,
                               std::function<void()> handle_progress)
    : compute_executor_(compute_executor),
      node_(node),
      handle_progress_(std::move(handle_progress)) {}

void ReceivedFrames::add_frame(NodeId sender, Frame frame) {
  const std::uint64_t round = frame.trailer.round;
  entries_.push_back(std::make_shared<Entry>(
      Entry{round, std::make_shared<ReceivedFrame>(ReceivedFrame{sender, std::move(frame)})}));
}

std::vector<ReceivedFrame> ReceivedFrames::take_frames(
    std::uint64_t round, Slot slot, const std::shared_ptr<AttemptByteCounter>& run_bytes) {
  std::vector<ReceivedFrame> frames;
  bool is_first = true;
  for (std::shared_ptr<Entry>& entry : entries_) {
    if (entry->round > round) continue;
    if (!std::exchange(entry->has_started, true)) start_decoding(entry, slot, run_bytes);
    is_first = is_first && entry->is_decoded;
    if (is_first) frames.push_back(std::move(*std::exchange(entry, nullptr)->received));
  }
  std::erase(entries_, nullptr);
  return frames;
}

bool ReceivedFrames::is_decoding() const {
  return std::ranges::any_of(
      entries_, [](const auto& entry) { return entry->has_started && !entry->is_decoded; });
}

void ReceivedFrames::start_decoding(const std::shared_ptr<Entry>& entry, Slot slot,
                                    const std::shared_ptr<AttemptByteCounter>& run_bytes) {
  auto decode_frame = [received = entry->received, slot, run_bytes, run_store = node_.run_store,
                       node_id = node_.node_id] {
    received->failure = capture_failure(node_id, [&] {
      received->runs = decode_received_runs(received->frame, slot, *run_store, run_bytes);
    });
  };
  if (node_.memory.thread_count == 1 ||
      entry->received->frame.payload.size() < node_.tuning.min_background_frame_size) {
    decode_frame();
    entry->is_decoded = true;
    return;
  }
  record_probe("engine.decode_frame_in_background");
  compute_executor_.submit_short_work(std::move(decode_frame),
                                      [this, weak_entry = std::weak_ptr(entry)] {
                                        const std::shared_ptr<Entry> decoded = weak_entry.lock();
                                        if (!decoded) return;
                                        decoded->is_decoded = true;
                                        handle_progress_();
                                      });
}

}  // namespace neroli
