#include "engine/log/entry_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"
#include "engine/resources/attempt_context.h"

namespace neroli {

EntryWriter::EntryWriter(Environment& environment, std::shared_ptr<SegmentFile> file,
                         QueueBudget budget, std::size_t batch_size)
    : environment_(environment), budget_(std::move(budget)), batch_size_(batch_size) {
  entry_.content.file = std::move(file);
}

void EntryWriter::add_routed_runs(Slot destination, std::string routed_runs) {
  is_abandoned_ |= *budget_ < 0;
  if (is_abandoned_) return;
  batch_bytes_ += std::ssize(routed_runs);
  batch_.emplace(destination, std::move(routed_runs));
  if (std::cmp_greater_equal(batch_bytes_, batch_size_)) submit_batch([] {}, [] {});
}

void EntryWriter::finish_entry(const EntryPointer& entry, Completion completion,
                               ProgressHandler handle_progress) {
  // Each release copies the list of the remaining runs.
  constexpr std::size_t kMaxReleaseCount = 32;
  constexpr std::size_t kMinPartsPerRelease = 2;
  is_finishing_ = true;
  if (is_abandoned_) {
    record_probe("engine.log_overflow");
    completion(std::nullopt);
    return;
  }
  source_ = entry;
  entry_.header = entry->header;
  completion_ = std::move(completion);
  handle_progress_ = std::move(handle_progress);
  std::ranges::move(divide_content(entry->content, batch_size_),
                    std::back_inserter(unwritten_parts_));
  parts_per_release_ = std::max(unwritten_parts_.size() / kMaxReleaseCount, kMinPartsPerRelease);
  write_next_part();
}

void EntryWriter::abandon_entry() {
  // A second batch would use the file that the first has released.
  if (std::exchange(is_finishing_, true)) return;
  is_abandoned_ = true;
  batch_.clear();
  submit_batch([] {}, [this] { entry_.content = {}; });
}

void EntryWriter::write_next_part() {
  auto part = std::make_shared<EntryContent>();
  if (!unwritten_parts_.empty()) {
    *part = std::move(unwritten_parts_.front());
    unwritten_parts_.pop_front();
  }
  const bool is_last = unwritten_parts_.empty();
  submit_batch(
      [this, part, is_last] {
        EncodedBlocks encoded =
            encode_blocks(std::exchange(*part, {}), entry_.header.is_compressible());
        append_blocks(std::move(encoded.buffer), std::move(encoded.blocks));
        if (is_last) entry_.content.file->append_footer(entry_.header, entry_.content.blocks);
      },
      [this, is_last] {
        has_failed_ |= !is_last && source_.expired();
        if (!is_last && !has_failed_) {
          if (handle_progress_ && unwritten_parts_.size() % parts_per_release_ == 0)
            release_written_runs();
          return write_next_part();
        }
        std::exchange(completion_,
                      nullptr)(has_failed_ ? std::nullopt : std::optional(std::move(entry_)));
      });
}

void EntryWriter::release_written_runs() {
  const auto replacement = std::make_shared<LogEntry>(entry_);
  for (const EntryContent& part : unwritten_parts_) {
    for (const RunRole role : kRunRoles)
      std::ranges::copy(part.runs[role], std::back_inserter(replacement->content.runs[role]));
    std::ranges::copy(part.partial_runs, std::back_inserter(replacement->content.partial_runs));
  }
  if (handle_progress_(source_.lock(), replacement)) source_ = replacement;
}

void EntryWriter::submit_batch(std::function<void()> write, std::function<void()> completion) {
  const std::int64_t byte_count = std::exchange(batch_bytes_, 0);
  *budget_ -= byte_count;
  environment_.file_executor->submit_work(
      [this, byte_count, batch = std::exchange(batch_, {}), write = std::move(write)]() mutable {
        if (has_failed_) return;
        const auto failure = capture_failure([&] {
          write_routed_runs(std::move(batch), byte_count);
          write();
        });
        if (!failure) return;
        record_probe("engine.log_write_failed");
        spdlog::debug("cannot write a log entry: {}", failure->detail());
        has_failed_ = true;
      },
      [self = shared_from_this(), byte_count, completion = std::move(completion)] {
        *self->budget_ += byte_count;
        completion();
      });
}

void EntryWriter::write_routed_runs(RoutedRunBatch batch, std::size_t byte_count) {
  std::string buffer = SegmentFile::create_buffer();
  buffer.reserve(buffer.size() + byte_count);
  std::vector<LogBlock> blocks;
  for (const auto& [destination, routed_runs] : std::exchange(batch, {})) {
    if (blocks.empty() || blocks.back().destination != destination) {
      blocks.push_back({.destination = destination, .offset = buffer.size()});
    }
    buffer += routed_runs;
    blocks.back().size += routed_runs.size();
  }
  append_blocks(std::move(buffer), std::move(blocks));
}

void EntryWriter::append_blocks(std::string buffer, std::vector<LogBlock> blocks) {
  EntryContent& content = entry_.content;
  content.file->append_blocks(std::move(buffer), blocks);
  content.blocks.insert(content.blocks.end(), blocks.begin(), blocks.end());
}

}  // namespace neroli
