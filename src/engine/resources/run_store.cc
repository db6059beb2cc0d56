#include "engine/resources/run_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/probe.h"
#include "runtime/file_wait.h"
#include "search/runs/payload_pool.h"

namespace neroli {
namespace {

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

  // The newest is first.
  std::list<std::weak_ptr<StoredRun>>& get_resident_runs(RunKind kind) {
    return kind == RunKind::kScattered ? scattered_runs : other_runs;
  }

  // Precondition: `mutex` is held.
  auto add_resident_run(const std::shared_ptr<StoredRun>& run) {
    auto& runs = get_resident_runs(run->get_kind());
    return runs.emplace(runs.begin(), run);
  }

  std::mutex mutex;  // Guards every write.
  MemoryReservation reservation;
  std::atomic<std::uint64_t> used_bytes = 0;
  std::atomic<std::uint64_t> index_bytes = 0;  // The part that spilled runs use.
  std::atomic<std::uint64_t> total_bytes = 0;  // The sum of StoredRun::get_byte_count.
  std::list<std::weak_ptr<StoredRun>> scattered_runs;
  std::list<std::weak_ptr<StoredRun>> other_runs;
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
  SpillExtent extent;
  std::size_t chunk_count = 0;  // 0 unless the index is spilled.

  // Reads the chunks of `entry_count` entries of the sparse index, from `first_entry` on.
  [[nodiscard]] std::vector<Chunk> read_chunks(std::size_t first_entry,
                                               std::size_t entry_count) const {
    const std::size_t first_chunk = first_entry * kChunksPerSparseEntry;
    std::vector<Chunk> chunks(
        std::min(entry_count * kChunksPerSparseEntry, chunk_count - first_chunk));
    const std::size_t begin = extent.get_size() - (chunk_count - first_chunk) * sizeof(Chunk);
    const std::size_t byte_count = chunks.size() * sizeof(Chunk);
    std::memcpy(chunks.data(), extent.read_bytes(begin, begin + byte_count).data(), byte_count);
    return chunks;
  }
};

StoredRun::StoredRun(Run run, RunKind kind, std::shared_ptr<RunLedger> ledger,
                     std::shared_ptr<AttemptByteCounter> attempt_bytes)
    : digest_(run.digest),
      byte_count_(run.get_byte_count()),
      bounds_{run.chunks.front().first_prefix, run.chunks.back().last_prefix},
      kind_(kind),
      ledger_(std::move(ledger)),
      attempt_bytes_(std::move(attempt_bytes)),
      run_(share_run(std::move(run), ledger_)) {
  if (attempt_bytes_) *attempt_bytes_ += byte_count_;
}

StoredRun::~StoredRun() {
  if (attempt_bytes_) *attempt_bytes_ -= byte_count_;
  const std::uint64_t byte_count = get_resident_size(*run_);
  const std::scoped_lock lock(ledger_->mutex);
  ledger_->replace_bytes(byte_count, 0);
  ledger_->total_bytes -= byte_count_;
  if (spill_) ledger_->index_bytes -= byte_count;
  if (resident_entry_) ledger_->get_resident_runs(kind_).erase(*resident_entry_);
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

void StoredRun::prefetch_run() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const SpillLocation> spill = spill_;
  lock.unlock();
  if (spill && !is_prefetched_.exchange(true)) spill->extent.prefetch_bytes();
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
    loaded.payload = std::make_shared<std::string>(spill->extent.read_bytes(begin, end));
    loaded.slice = {overlap, *loaded.payload};
    ++ledger_->verified_read_count;
  } else {
    loaded.slice = {overlap, std::string_view(loaded.run->payload).substr(begin, end - begin)};
  }
  return loaded;
}

RunStore::RunStore(FileSystem& file_system, MemoryAccountant accountant, Limits limits)
    : accountant_(std::move(accountant)),
      limits_(limits),
      ledger_(std::make_shared<RunLedger>()),
      depth_files_(file_system),
      candidate_files_(file_system) {
  ledger_->reservation = accountant_.charge_bytes(0);
  evictor_ = accountant_.add_evictor([this](std::uint64_t byte_count) { evict_runs(byte_count); });
}

std::shared_ptr<StoredRun> RunStore::add_run(Run run,
                                             std::shared_ptr<AttemptByteCounter> attempt_bytes,
                                             RunKind kind) {
  const std::uint64_t byte_count = get_resident_size(run);
  if (ledger_->used_bytes + byte_count > limits_.max_bytes) {
    throw StorageError(fmt::format(
        "the unspilled positions need more than the {} MiB that --memory leaves for them",
        limits_.max_bytes >> 20));
  }
  auto stored =
      std::make_shared<StoredRun>(std::move(run), kind, ledger_, std::move(attempt_bytes));
  const std::scoped_lock lock(ledger_->mutex);
  ledger_->replace_bytes(0, byte_count);
  ledger_->total_bytes += stored->get_byte_count();
  stored->resident_entry_ = ledger_->add_resident_run(stored);
  return stored;
}

PayloadPool& RunStore::get_payload_pool() const { return ledger_->payload_pool; }

std::uint64_t RunStore::get_free_bytes() const {
  return std::min(limits_.spill_bytes - std::min(limits_.spill_bytes, ledger_->used_bytes.load()),
                  accountant_.get_available_bytes(MemoryClass::kEvictable));
}

std::uint64_t RunStore::get_total_bytes() const { return ledger_->total_bytes; }

bool RunStore::is_over_limit() const {
  return ledger_->used_bytes > limits_.spill_bytes ||
         accountant_.get_available_bytes(MemoryClass::kEvictable) == 0;
}

bool RunStore::has_spilled_runs() const { return ledger_->index_bytes > 0; }

bool RunStore::is_mostly_free() const {
  return !has_spilled_runs() &&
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

bool RunStore::is_small_attempt(std::uint64_t byte_count) const {
  return byte_count <= std::min(kMaxSmallAttemptBytes, limits_.spill_bytes / kSmallAttemptDivisor);
}

// Other attempts have filled the memory, so a failed spill must end one of those. Limits::max_bytes
// still bounds all runs.
bool RunStore::is_exempt_from_spill(const StoredRun& run) const {
  return run.attempt_bytes_ && is_small_attempt(*run.attempt_bytes_);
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
  const bool can_defer = accountant_.get_available_bytes(MemoryClass::kTransient) >
                         accountant_.get_headroom_bytes() / 4;
  if (has_deferred_spills_ && can_defer) return 0;
  const std::uint64_t byte_count = run.get_byte_count();
  RunList runs;
  const auto claim_own_run = [&] {
    const std::scoped_lock lock(ledger_->mutex);
    if (claim_run(run)) runs.push_back(run.shared_from_this());
  };
  if (run.kind_ == RunKind::kScattered) {
    runs = claim_newest_runs(std::max(byte_count, get_batch_bytes()), /*is_eviction=*/false);
    // Tables can be evicted too. With less memory, that would mostly hit the steppers.
    constexpr std::uint64_t kMinEvictionCapacityBytes = std::uint64_t{64} << 20;
    if (runs.empty() && get_capacity_bytes() >= kMinEvictionCapacityBytes)
      accountant_.restore_headroom(accountant_.get_headroom_bytes() * 5 / 8);
    if (runs.empty() && is_over_limit()) claim_own_run();
  } else {
    claim_own_run();
    if (byte_count < get_batch_bytes()) {
      std::ranges::move(claim_newest_runs(get_batch_bytes() - byte_count, /*is_eviction=*/false),
                        std::back_inserter(runs));
    }
  }
  try {
    unreported_bytes_ += spill_runs(std::move(runs));
  } catch (const DiskFullError&) {
    if (!can_defer) throw;
    has_deferred_spills_ = true;
  }
  accountant_.restore_headroom();
  return unreported_bytes_.exchange(0);
}

void RunStore::retry_deferred_spills() {
  has_deferred_spills_ = false;
  while (is_over_limit() && evict_batch() > 0) {
  }
}

// Each write costs two switches between threads, and holds a copy of its runs.
std::uint64_t RunStore::get_batch_bytes() const {
  constexpr std::uint64_t kMaxBatchBytes = std::uint64_t{4} << 20;
  constexpr std::uint64_t kBatchesPerMemory = 64;
  return std::clamp<std::uint64_t>(get_capacity_bytes() / kBatchesPerMemory, 1, kMaxBatchBytes);
}

bool RunStore::claim_run(StoredRun& run) {
  if (!run.resident_entry_) return false;
  ledger_->get_resident_runs(run.kind_).erase(*run.resident_entry_);
  run.resident_entry_.reset();
  return true;
}

// The newest runs are read last.
RunList RunStore::claim_newest_runs(std::uint64_t byte_count, bool is_eviction) {
  RunList runs;
  RunList skipped_runs;  // A run's destructor takes the mutex.
  std::uint64_t claimed_bytes = 0;
  const std::scoped_lock lock(ledger_->mutex);
  const auto claim_runs = [&](RunKind kind, bool skips_exempt_runs) {
    auto& entries = ledger_->get_resident_runs(kind);
    for (auto entry = entries.begin(); entry != entries.end() && claimed_bytes < byte_count;) {
      std::shared_ptr<StoredRun> run = (entry++)->lock();
      if (!run) continue;
      const bool is_claimed = !(skips_exempt_runs && is_exempt_from_spill(*run)) && claim_run(*run);
      if (is_claimed) claimed_bytes += run->get_byte_count();
      (is_claimed ? runs : skipped_runs).push_back(std::move(run));
    }
  };
  for (const bool skips_exempt_runs : {true, false}) {
    claim_runs(RunKind::kDepth, skips_exempt_runs);
    if (!is_eviction) break;
    claim_runs(RunKind::kScattered, skips_exempt_runs);
  }
  return runs;
}

std::uint64_t RunStore::evict_batch() {
  const std::uint64_t written_bytes =
      spill_runs(claim_newest_runs(get_batch_bytes(), /*is_eviction=*/true));
  unreported_bytes_ += written_bytes;
  return written_bytes;
}

void RunStore::evict_runs(std::uint64_t byte_count) {
  const FileWaitScope scope(FileWaitScope::kEvictionTimeout);
  try {
    for (std::uint64_t evicted_bytes = 0; evicted_bytes < byte_count;) {
      const std::uint64_t written_bytes = evict_batch();
      if (written_bytes == 0) return;
      evicted_bytes += written_bytes;
    }
  } catch (const StorageError& error) {
    spdlog::debug("cannot evict runs: {}", error.what());
  } catch (const CorruptDataError& error) {
    spdlog::debug("cannot evict runs to a deleted spill file: {}", error.what());
  }
}

std::uint64_t RunStore::spill_runs(RunList runs) {
  const auto candidate_runs = std::ranges::stable_partition(
      runs, [](const auto& run) { return run->kind_ == RunKind::kDepth; });
  try {
    const std::uint64_t byte_count =
        write_runs({runs.begin(), candidate_runs.begin()}, depth_files_);
    return byte_count + write_runs(candidate_runs, candidate_files_);
  } catch (const std::runtime_error&) {
    const std::scoped_lock lock(ledger_->mutex);
    for (const auto& run : runs) {
      if (!run->is_spilled()) run->resident_entry_ = ledger_->add_resident_run(run);
    }
    throw;
  }
}

std::uint64_t RunStore::write_runs(std::span<const std::shared_ptr<StoredRun>> runs,
                                   SpillFiles& files) {
  if (runs.empty()) return 0;
  std::vector<std::shared_ptr<const Run>> resident_runs;
  std::vector<SpillFiles::Parts> contents;
  for (const auto& run : runs) {
    const Run& resident = *resident_runs.emplace_back(run->get_index());
    // Spilling the index of one chunk would free nothing.
    const bool spills_index =
        resident.chunks.size() > 1 && ledger_->index_bytes > limits_.spill_bytes / 8;
    if (spills_index) record_probe("engine.spill_index");
    contents.push_back({resident.payload, spills_index ? view_bytes(std::span(resident.chunks))
                                                       : std::string_view()});
  }
  std::vector<SpillExtent> extents = files.write_extents(contents);
  std::uint64_t written_bytes = 0;
  for (std::size_t run_index = 0; run_index < runs.size(); ++run_index) {
    StoredRun& run = *runs[run_index];
    const Run& resident = *resident_runs[run_index];
    const std::size_t spilled_chunk_count = contents[run_index][1].size() / sizeof(Chunk);
    written_bytes += extents[run_index].get_size();
    auto spill = std::make_shared<const StoredRun::SpillLocation>(
        StoredRun::SpillLocation{std::move(extents[run_index]), spilled_chunk_count});
    auto index = std::make_shared<const Run>(
        Run{resident.digest,
            spilled_chunk_count > 0 ? create_sparse_index(resident.chunks) : resident.chunks,
            {}});
    const std::uint64_t index_bytes = get_resident_size(*index);
    const std::scoped_lock lock(ledger_->mutex, run.mutex_);
    ledger_->replace_bytes(get_resident_size(resident), index_bytes);
    ledger_->index_bytes += index_bytes;
    run.run_ = std::move(index);
    run.spill_ = std::move(spill);
  }
  return written_bytes;
}

}  // namespace neroli
