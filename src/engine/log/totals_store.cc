#include "engine/log/totals_store.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "engine/protocol/job_totals.h"
#include "engine/resources/failure.h"

namespace neroli {

void TotalsStore::add_totals(const wire::JobTotals& totals, bool saves_progress) {
  constexpr Duration kSaveInterval = std::chrono::seconds(2);
  if (totals.job_digest() != totals_.job_digest()) totals_.Clear();
  const bool is_later = is_later_search(totals, totals_);
  merge_totals(totals_, totals);
  const Duration search_time = std::chrono::microseconds(totals_.search_microseconds());
  if (!is_later && (!saves_progress || search_time < saved_search_time_ + kSaveInterval)) return;
  saved_search_time_ = search_time;
  has_unsaved_totals_ = true;
  save_totals();
}

void TotalsStore::adopt_entry(const LogEntry& entry) {
  record_probe("engine.adopt_totals");
  merge_totals(totals_, entry.header.totals());
  files_.push_back(entry.content.file);
}

void TotalsStore::close_store() {
  has_unsaved_totals_ = false;
  remove_files([](const FilePointer& /*file*/) { return true; });
}

// A failed write is not repeated, because the loss of totals costs only accuracy and time.
void TotalsStore::save_totals() {
  if (is_saving_ || !std::exchange(has_unsaved_totals_, false)) return;
  is_saving_ = true;
  const FilePointer file = files_.emplace_back(std::make_shared<SegmentFile>(
      *environment_.file_system,
      fmt::format("{}-{:016x}.log", job_id_, environment_.generate_random())));
  wire::EntryHeader header;
  *header.mutable_totals() = totals_;
  const auto is_durable = std::make_shared<bool>();
  environment_.file_executor->submit_work(
      [file, is_durable, header = std::move(header)] {
        *is_durable = !capture_failure([&] {
          file->append_footer(header, {});
          file->sync_file();
        });
      },
      [this, self = shared_from_this(), file, is_durable] {
        is_saving_ = false;
        remove_files(
            [&](const FilePointer& other) { return *is_durable ? other != file : other == file; });
        save_totals();
      });
}

void TotalsStore::remove_files(const std::function<bool(const FilePointer&)>& predicate) {
  std::erase_if(files_, [&](const FilePointer& file) {
    if (!predicate(file)) return false;
    environment_.file_executor->submit_work(
        [file] { capture_failure([&] { file->remove_file(); }); }, [] {});
    return true;
  });
}

}  // namespace neroli
