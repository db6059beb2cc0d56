#include "engine/resources/run_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/errors.h"
#include "base/probe.h"
#include "engine/resources/read_error.h"
#include "search/runs/payload_pool.h"
#include "search/runs/run_writer.h"

namespace neroli {
namespace {

constexpr std::size_t kPageSize = 4096;
// A spill file's space is freed with its last run, so a file holds runs of about the same age.
constexpr std::uint64_t kMaxSpillFileSize = std::uint64_t{32} << 20;

// An attempt is small while its runs have at most this size, and this share of Limits::spill_bytes.
constexpr std::uint64_t kMaxSmallAttemptBytes = std::uint64_t{4} << 20;
constexpr std::uint64_t kSmallAttemptDivisor = 16;

constexpr std::size_t kChunksPerSparseEntry = 64;

std::vector<Chunk> create_sparse_index(const std::vector<Chunk>& chunks) {
  std::vector<Chunk> entries((chunks.size() + kChunksPerSparseEntry - 1) / kChunksPerSparseEntry);
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    Chunk& entry = entries[index / kChunksPerSparseEntry];
    if (index % kChunksPerSparseEntry == 0) entry = chunks[index];
    entry.key_count = chunks[index].key_offset + chunks[index].key_count - entry.key_offset;
    entry.last_prefix = chunks[index].last_prefix;
  }
  return entries;
}

std::span<const Chunk> find_overlap(std::span<const Chunk> chunks, const PrefixInterval& interval) {
  const auto first = std::ranges::lower_bound(chunks, interval.first, {}, &Chunk::last_prefix);
  return {first,
          std::ranges::upper_bound(first, chunks.end(), interval.last, {}, &Chunk::first_prefix)};
}

std::uint64_t get_resident_size(const Run& run) {
  constexpr std::uint64_t kObjectBytes = 320;
  return kObjectBytes + run.chunks.capacity() * sizeof(Chunk) + run.payload.capacity();
}

}  // namespace

// What a store shares with its runs, which can outlive it.
struct RunLedger {
  // Precondition: `mutex` is held.
  void replace_bytes(std::uint64_t old_byte_count, std::uint64_t new_byte_count) {
    used_bytes += new_byte_count - old_byte_count;
    // The addition is for the pool, and for the gaps that the allocator leaves between runs.
    reservation.set_byte_count(used_bytes + (used_bytes / 8));
  }

  std::mutex mutex;  // Guards every write.
  MemoryReservation reservation;
  std::atomic<std::uint64_t> used_bytes = 0;
  std::atomic<std::uint64_t> index_bytes = 0;          // The part that spilled runs use.
  std::list<std::weak_ptr<StoredRun>> resident_runs;   // The newest is first.
  std::atomic<std::uint64_t> verified_read_count = 0;  // Incremented without `mutex`.
  PayloadPool payload_pool;
};

namespace {

// Returns `run` with a deleter that gives its payload to the pool.
std::shared_ptr<const Run> share_run(Run run, std::shared_ptr<RunLedger> ledger) {
  return {new Run(std::move(run)), [ledger = std::move(ledger)](Run* pointer) {
            const std::unique_ptr<Run> released_run(pointer);
            ledger->payload_pool.return_buffer(std::move(released_run->payload),
                                               ledger->used_bytes / 16);
          }};
}

}  // namespace

// The bytes of a run in a spill file: its payload, then its chunks if the index is spilled too.
struct StoredRun::SpillLocation {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  std::size_t chunk_count = 0;  // 0 unless the index is spilled.
  std::vector<std::uint32_t> page_checksums;

  [[nodiscard]] std::uint64_t get_resident_size() const {
    return page_checksums.capacity() * sizeof(std::uint32_t);
  }

  // Returns the bytes from `first` to before `last`, after verifying their whole pages.
  [[nodiscard]] std::string read_bytes(std::size_t first, std::size_t last) const {
    const std::size_t begin = first - first % kPageSize;
    const std::size_t end = std::min(size, (last + kPageSize - 1) / kPageSize * kPageSize);
    std::string pages =
        read_position_file(*file, offset + begin, end - begin, /*is_adopted=*/false);
    for (std::size_t start = begin; start < end; start += kPageSize) {
      const std::string_view page = std::string_view(pages).substr(start - begin, kPageSize);
      if (compute_crc32c(page) != page_checksums[start / kPageSize]) {
        record_probe("engine.corrupt_spill_page");
        throw DamagedFileError(fmt::format("spill page at offset={} is corrupt", offset + start));
      }
    }
    // A task can hold thousands of slices that are much smaller than a page.
    pages.resize(last - begin);
    pages.erase(0, first - begin);
    if (2 * pages.size() < pages.capacity()) pages.shrink_to_fit();
    return pages;
  }

  // Reads the chunks of `entry_count` entries of the sparse index, from `first_entry` on.
  [[nodiscard]] std::vector<Chunk> read_chunks(std::size_t first_entry,
                                               std::size_t entry_count) const {
    const std::size_t first_chunk = first_entry * kChunksPerSparseEntry;
    std::vector<Chunk> chunks(
        std::min(entry_count * kChunksPerSparseEntry, chunk_count - first_chunk));
    const std::size_t begin = size - (chunk_count - first_chunk) * sizeof(Chunk);
    const std::size_t byte_count = chunks.size() * sizeof(Chunk);
    std::memcpy(chunks.data(), read_bytes(begin, begin + byte_count).data(), byte_count);
    return chunks;
  }
};

StoredRun::StoredRun(Run run, std::shared_ptr<RunLedger> ledger,
                     std::shared_ptr<AttemptByteCounter> attempt_bytes)
    : digest_(run.digest),
      byte_count_(run.get_byte_count()),
      bounds_{run.chunks.front().first_prefix, run.chunks.back().last_prefix},
      ledger_(std::move(ledger)),
      attempt_bytes_(std::move(attempt_bytes)),
      run_(share_run(std::move(run), ledger_)) {
  if (attempt_bytes_) *attempt_bytes_ += byte_count_;
}

StoredRun::~StoredRun() {
  if (attempt_bytes_) *attempt_bytes_ -= byte_count_;
  const std::uint64_t byte_count =
      get_resident_size(*run_) + (spill_ ? spill_->get_resident_size() : 0);
  const std::scoped_lock lock(ledger_->mutex);
  ledger_->replace_bytes(byte_count, 0);
  if (spill_) ledger_->index_bytes -= byte_count;
  if (resident_entry_) ledger_->resident_runs.erase(*resident_entry_);
}

std::shared_ptr<const Run> StoredRun::get_index() const {
  const std::scoped_lock lock(mutex_);
  return run_;
}

bool StoredRun::is_spilled() const {
  const std::scoped_lock lock(mutex_);
  return spill_ != nullptr;
}

bool StoredRun::is_index_spilled() const {
  const std::scoped_lock lock(mutex_);
  return spill_ && spill_->chunk_count > 0;
}

std::shared_ptr<const Run> StoredRun::load_run() const {
  LoadedSlice loaded = load_slice({});
  if (!loaded.payload) return std::move(loaded.run);
  return std::make_shared<const Run>(Run{digest_, loaded.run->chunks, std::move(*loaded.payload)});
}

StoredRun::LoadedSlice StoredRun::load_slice(const PrefixInterval& interval) const {
  std::unique_lock lock(mutex_);
  LoadedSlice loaded{.slice = {}, .run = run_, .payload = nullptr};
  const std::shared_ptr<const SpillLocation> spill = spill_;
  lock.unlock();

  std::span<const Chunk> overlap = find_overlap(loaded.run->chunks, interval);
  if (!overlap.empty() && spill && spill->chunk_count > 0) {
    const std::vector<Chunk> chunks =
        spill->read_chunks(overlap.data() - loaded.run->chunks.data(), overlap.size());
    overlap = find_overlap(chunks, interval);
    loaded.run = std::make_shared<const Run>(Run{digest_, {overlap.begin(), overlap.end()}, {}});
    overlap = loaded.run->chunks;
  }
  if (overlap.empty()) return loaded;

  const std::size_t begin = overlap.front().payload_offset;
  const std::size_t end = std::size_t{overlap.back().payload_offset} + overlap.back().payload_size;
  if (spill) {
    loaded.payload = std::make_shared<std::string>(spill->read_bytes(begin, end));
    loaded.slice = {overlap, *loaded.payload};
    ++ledger_->verified_read_count;
  } else {
    loaded.slice = {overlap, std::string_view(loaded.run->payload).substr(begin, end - begin)};
  }
  return loaded;
}

RunStore::RunStore(FileSystem& file_system, MemoryAccountant accountant, Limits limits)
    : file_system_(file_system),
      accountant_(std::move(accountant)),
      limits_(limits),
      ledger_(std::make_shared<RunLedger>()) {
  ledger_->reservation = accountant_.charge_bytes(0);
  evictor_ = accountant_.add_evictor([this](std::uint64_t byte_count) { evict_runs(byte_count); });
}

std::shared_ptr<StoredRun> RunStore::add_run(Run run,
                                             std::shared_ptr<AttemptByteCounter> attempt_bytes) {
  const std::uint64_t byte_count = get_resident_size(run);
  if (ledger_->used_bytes + byte_count > limits_.max_bytes) {
    throw StorageError(fmt::format(
        "the unspilled positions need more than the {} MiB that --memory leaves for them",
        limits_.max_bytes >> 20));
  }
  auto stored = std::make_shared<StoredRun>(std::move(run), ledger_, std::move(attempt_bytes));
  const std::scoped_lock lock(ledger_->mutex);
  ledger_->replace_bytes(0, byte_count);
  stored->resident_entry_ = ledger_->resident_runs.emplace(ledger_->resident_runs.begin(), stored);
  return stored;
}

PayloadPool& RunStore::get_payload_pool() const { return ledger_->payload_pool; }

bool RunStore::is_over_limit() const {
  return ledger_->used_bytes > limits_.spill_bytes ||
         accountant_.get_available_bytes(MemoryClass::kEvictable) == 0;
}

bool RunStore::is_mostly_free() const {
  return ledger_->index_bytes == 0 &&
         ledger_->used_bytes < std::min(limits_.spill_bytes / 2,
                                        accountant_.get_available_bytes(MemoryClass::kEvictable));
}

std::uint64_t RunStore::get_capacity_bytes() const {
  return std::min(limits_.spill_bytes, accountant_.get_capacity_bytes());
}

bool RunStore::is_nearly_full() const {
  const std::uint64_t margin_bytes = get_capacity_bytes() / 8;
  return ledger_->used_bytes + margin_bytes > limits_.spill_bytes ||
         accountant_.get_available_bytes(MemoryClass::kEvictable) < margin_bytes;
}

bool RunStore::is_worth_freeing(const RunTable& runs) const {
  std::uint64_t resident_bytes = 0;
  std::uint64_t spilled_bytes = 0;
  for (const RunList& list : runs) {
    for (const auto& run : list)
      (run->is_spilled() ? spilled_bytes : resident_bytes) += run->get_byte_count();
  }
  return resident_bytes >= std::max(spilled_bytes, get_capacity_bytes() / 8);
}

std::uint64_t RunStore::get_verified_read_count() const { return ledger_->verified_read_count; }

// Other attempts have filled the memory, so a failed spill must end one of those. Limits::max_bytes
// still bounds all runs.
bool RunStore::is_exempt_from_spill(const StoredRun& run) const {
  return run.attempt_bytes_ &&
         *run.attempt_bytes_ <=
             std::min(kMaxSmallAttemptBytes, limits_.spill_bytes / kSmallAttemptDivisor);
}

std::uint64_t RunStore::spill_if_over_limit(StoredRun& run) {
  if (!is_over_limit()) return 0;
  if (is_exempt_from_spill(run)) {
    accountant_.restore_headroom();
    return 0;
  }
  if (ledger_->index_bytes + accountant_.get_headroom_bytes() > limits_.max_bytes) {
    throw StorageError(
        fmt::format("the sparse index of the spilled positions needs more than the {} MiB that "
                    "--memory leaves for it",
                    ledger_->index_bytes >> 20));
  }
  const std::uint64_t written_bytes = spill_run(run);
  accountant_.restore_headroom();
  return written_bytes;
}

// The newest runs are read last.
void RunStore::evict_runs(std::uint64_t byte_count) {
  const auto find_newest_run = [this]() -> std::shared_ptr<StoredRun> {
    const std::scoped_lock lock(ledger_->mutex);
    for (const std::weak_ptr<StoredRun>& entry : ledger_->resident_runs) {
      if (std::shared_ptr<StoredRun> run = entry.lock()) return run;
    }
    return nullptr;
  };
  try {
    for (std::uint64_t written_bytes = 0; written_bytes < byte_count;) {
      const std::shared_ptr<StoredRun> run = find_newest_run();
      if (!run) return;
      written_bytes += spill_run(*run);
    }
  } catch (const StorageError& error) {
    spdlog::debug("cannot evict runs: {}", error.what());
  } catch (const CorruptDataError& error) {
    spdlog::debug("cannot evict runs to a deleted spill file: {}", error.what());
  }
}

std::uint64_t RunStore::spill_run(StoredRun& run) {
  std::list<std::weak_ptr<StoredRun>> claimed_entries;
  std::unique_lock lock(ledger_->mutex);
  const auto entry = std::exchange(run.resident_entry_, std::nullopt);
  if (!entry) return 0;
  claimed_entries.splice(claimed_entries.end(), ledger_->resident_runs, *entry);
  lock.unlock();
  const auto restore_entry = [&] {
    const std::scoped_lock ledger_lock(ledger_->mutex);
    ledger_->resident_runs.splice(ledger_->resident_runs.begin(), claimed_entries);
    run.resident_entry_ = entry;
  };
  try {
    return write_run(run);
  } catch (const StorageError&) {
    restore_entry();
    throw;
  } catch (const CorruptDataError&) {
    restore_entry();
    // Another program has deleted the spill file, so the next spill needs a new one.
    const std::scoped_lock file_lock(mutex_);
    spill_file_.reset();
    throw;
  }
}

std::uint64_t RunStore::write_run(StoredRun& run) {
  const std::shared_ptr<const Run> resident = run.get_index();
  auto spill = std::make_shared<StoredRun::SpillLocation>();
  std::string_view bytes = resident->payload;
  std::string bytes_with_index;
  // Spilling such an index would free nothing, and copy the payload.
  const bool is_large_record = resident->chunks.size() == 1 && bytes.size() > kRunPayloadSizeLimit;
  const bool spills_index = !is_large_record && ledger_->index_bytes > limits_.spill_bytes / 8;
  if (spills_index) {
    record_probe("engine.spill_index");
    spill->chunk_count = resident->chunks.size();
    bytes_with_index = resident->payload;
    bytes_with_index += view_bytes(std::span(resident->chunks));
    bytes = bytes_with_index;
  }
  spill->file = get_spill_file();
  spill->offset = spill->file->append_bytes(bytes);
  spill->size = bytes.size();
  spill->page_checksums.reserve((bytes.size() + kPageSize - 1) / kPageSize);
  for (std::size_t start = 0; start < bytes.size(); start += kPageSize) {
    spill->page_checksums.push_back(compute_crc32c(bytes.substr(start, kPageSize)));
  }
  auto index = std::make_shared<const Run>(
      Run{resident->digest,
          spills_index ? create_sparse_index(resident->chunks) : resident->chunks,
          {}});
  const std::uint64_t index_bytes = get_resident_size(*index) + spill->get_resident_size();
  const std::scoped_lock lock(ledger_->mutex, run.mutex_);
  ledger_->replace_bytes(get_resident_size(*resident), index_bytes);
  ledger_->index_bytes += index_bytes;
  run.run_ = std::move(index);
  run.spill_ = std::move(spill);
  return bytes.size();
}

std::shared_ptr<File> RunStore::get_spill_file() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<File> file = spill_file_.lock();
  if (!file || file->get_size() >= kMaxSpillFileSize) {
    record_probe("engine.spill");
    file = file_system_.create_temporary_file();
    spill_file_ = file;
  }
  return file;
}

}  // namespace neroli
