#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/resources/puzzle_cache.h"
#include "engine/resources/run_store.h"

namespace neroli {

inline constexpr std::uint32_t kShardFormatVersion = 2;

// One member's part of a checkpoint or of a retained depth. Immutable. Its runs are in `runs` until
// it is written, and then in `file`: the serialized runs, the footer, its size and its CRC32C.
struct Shard {
  wire::ShardFooter footer;
  RunTable runs;
  std::shared_ptr<File> file;
  bool is_checkpoint = false;
};

std::string get_shard_file_name(const wire::ShardFooter& footer);
std::string get_shard_job_id(const std::string& file_name);

// The functions below block, and throw CorruptDataError or StorageError.

// Validates the footer of `file`, including its versions.
Shard open_shard(std::shared_ptr<File> file);

// Visits each run whose bounds satisfy `filter`.
void visit_shard_runs(const Shard& shard, const std::function<bool(const PrefixInterval&)>& filter,
                      const std::function<void(RunRole, const Run&)>& visitor);

// Returns those of the ascending `keys` that the shard contains, in any order.
std::vector<KeyWord> find_shard_keys(const Shard& shard, std::span<const KeyWord> keys,
                                     PreparedPuzzle& puzzle);

// Produces the bytes of a shard's file, block by block.
class ShardSerializer {
 public:
  explicit ShardSerializer(std::shared_ptr<const Shard> shard);

  // Returns about `size` bytes. Precondition: !is_finished().
  std::string read_block(std::size_t size);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  // Appends `run` to `block`, and its location to the footer.
  void append_run(const StoredRun& run, std::string& block);

  std::shared_ptr<const Shard> shard_;
  wire::ShardFooter footer_;
  std::size_t role_ = 0;
  std::size_t run_index_ = 0;
  std::uint64_t offset_ = 0;
  std::string tail_;  // The footer and the trailer, once all runs are written.
  std::size_t tail_offset_ = 0;
  bool is_compressible_ = true;  // No run has failed to shrink by a third.
  bool is_finished_ = false;
};

}  // namespace neroli
