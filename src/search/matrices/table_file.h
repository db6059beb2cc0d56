#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/file_system.h"
#include "search/matrices/band_tables.h"

namespace neroli {

// A temporary file for the tables that do not fit in memory. Reading a band's tables takes a few
// percent of the time of building them. They can always be built again, so no method throws for a
// full or damaged disk. Thread-safe.
class TableFile {
 public:
  struct Location {
    std::uint64_t offset = 0;
    std::uint32_t size = 0;  // 0 if the tables are not in the file.
    std::uint32_t checksum = 0;
  };

  // `file_system` must outlive this object. With nullptr, it stores nothing.
  explicit TableFile(FileSystem* file_system) : file_system_(file_system) {}

  // Returns an empty location after any failed write, or when the file has its share of the disk.
  Location write_tables(const BandTables& tables);
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  // Starts to read the tables into the system's cache. Precondition: no location is empty.
  void prefetch_tables(std::vector<Location> locations);
  // Returns std::nullopt if `location` is empty or unreadable. Throws TaskStoppedError.
  std::optional<BandTables> read_tables(Location location, WordPool& pool);

 private:
  // Creates the file at the first call. Throws StorageError.
  File& get_file();

  FileSystem* file_system_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  std::atomic<std::uint64_t> max_size_ = UINT64_MAX;
  std::atomic<std::uint64_t> size_ = 0;
};

}  // namespace neroli
