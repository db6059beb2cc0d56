#include "storage/record_salvage.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/errors.h"
#include "jobs/job_record.h"
#include "storage/sqlite_log.h"

// A row of the table `jobs`, in SQLite's record format (https://sqlite.org/fileformat.html):
//
//   header  its own size (1 byte), the type of `id`, five integer types, the type of `record`
//   body    id, state, generation, digest, submitted_at_us, puzzle_hash, record
//
// A long row keeps a prefix in its page, followed by the number of its first overflow page.
namespace neroli {
namespace {

using sqlite::kPageSize;

constexpr char kIdColumnType = 12 + (2 * sizeof(JobId));
constexpr std::size_t kIntegerColumnCount = 5;
constexpr std::size_t kDigestColumnIndex = 2;  // Among the integer columns.
constexpr std::size_t kMaxRowHeaderSize = 2 + kIntegerColumnCount + 5;
// Indexed by type. Type 7 is a floating-point number; 8 and 9 are the constants 0 and 1.
constexpr std::array<std::size_t, 10> kIntegerSizes = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0};
constexpr std::size_t kPageNumberSize = 4;
constexpr int kMaxReadRetryCount = 3;

struct RowLayout {
  std::size_t digest_offset = 0;
  std::size_t digest_size = 0;
  std::size_t record_offset = 0;
  std::size_t row_size = 0;
};

// Returns std::nullopt unless `row` starts with a header of the table `jobs`.
std::optional<RowLayout> parse_row_header(std::string_view row) {
  const auto get_byte = [&](std::size_t offset) { return static_cast<unsigned char>(row[offset]); };
  const std::size_t header_size = get_byte(0);
  if (header_size <= 2 + kIntegerColumnCount ||
      header_size > std::min(kMaxRowHeaderSize, row.size())) {
    return std::nullopt;
  }
  RowLayout layout{.record_offset = header_size + sizeof(JobId)};
  for (std::size_t index = 0; index < kIntegerColumnCount; ++index) {
    if (get_byte(2 + index) >= kIntegerSizes.size()) return std::nullopt;
    const std::size_t size = kIntegerSizes[get_byte(2 + index)];
    if (index == kDigestColumnIndex) {
      layout.digest_offset = layout.record_offset;
      layout.digest_size = size;
    }
    layout.record_offset += size;
  }
  std::size_t record_type = 0;
  for (std::size_t offset = 2 + kIntegerColumnCount; offset < header_size; ++offset) {
    record_type = record_type << 7 | (get_byte(offset) & 0x7fU);
  }
  if (record_type < 12) return std::nullopt;
  layout.row_size = layout.record_offset + ((record_type - 12) / 2);
  return layout;
}

// Returns how many bytes of a row stay in its table page.
std::size_t compute_local_size(std::size_t row_size) {
  constexpr std::size_t kMaxLocalSize = kPageSize - 35;
  constexpr std::size_t kMinLocalSize = ((kPageSize - 12) * 32 / 255) - 23;
  if (row_size <= kMaxLocalSize) return row_size;
  const std::size_t size =
      kMinLocalSize + ((row_size - kMinLocalSize) % (kPageSize - kPageNumberSize));
  return size <= kMaxLocalSize ? size : kMinLocalSize;
}

// Sign-extends the big-endian integer in `bytes`. Precondition: `bytes` is not empty.
std::uint64_t decode_row_integer(std::string_view bytes) {
  std::uint64_t value = (bytes.front() & 0x80) != 0 ? ~std::uint64_t{0} : 0;
  for (const char byte : bytes) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

std::unique_ptr<FileDescriptor> open_existing_file(const std::filesystem::path& path) {
  if (!has_file(path)) return nullptr;
  return std::make_unique<FileDescriptor>(path, O_RDONLY);
}

class RecordSalvager {
 public:
  RecordSalvager(StoreFiles& files, const std::function<void(const StoredRecord&)>& on_record)
      : database_(files.database),
        log_(files.log),
        read_error_count_(files.read_error_count),
        database_size_(database_ ? read_size(*database_) : 0),
        log_size_(log_ ? read_size(*log_) : 0),
        on_record_(on_record) {}

  void search_files() {
    for (std::uint64_t index = 0; index * kPageSize < database_size_; ++index) {
      search_page(index + 1);
    }
    search_log();
  }

  void search_log() {
    // A row's overflow pages can follow it in its transaction, and a later one can reuse them.
    std::vector<std::uint32_t> page_numbers;
    std::size_t frame_index = 0;
    const std::size_t frame_count = count_frames();
    read_frames([&](const sqlite::LogFrame& frame) {
      frame_indexes_[frame.page_number] = frame_index++;
      page_numbers.push_back(frame.page_number);
      if (!frame.is_commit && frame_index < frame_count) return;
      for (const std::uint32_t number : std::exchange(page_numbers, {})) search_page(number);
    });
  }

  void search_overwritten_pages() const {
    std::set<std::uint32_t> page_numbers;
    read_frames([&](const sqlite::LogFrame& frame) {
      if (frame.is_valid) page_numbers.insert(frame.page_number);
    });
    for (const std::uint32_t number : page_numbers) search_page(number);
  }

 private:
  [[nodiscard]] std::size_t count_frames() const {
    if (log_size_ < sqlite::kLogHeaderSize) return 0;
    return (log_size_ - sqlite::kLogHeaderSize) / (sqlite::kFrameHeaderSize + kPageSize);
  }

  void read_frames(const std::function<void(const sqlite::LogFrame&)>& on_frame) const {
    const auto read_log = [this](std::uint64_t offset, std::size_t size) {
      return read_bytes(*log_, offset, size);
    };
    sqlite::read_log_frames(read_log, count_frames(), on_frame);
  }

  // Returns 0 after a permanent error.
  [[nodiscard]] std::uint64_t read_size(const FileDescriptor& file) const {
    try {
      return file.get_size();
    } catch (const StorageError&) {
      if (++read_error_count_ <= kMaxReadRetryCount) throw;
      return 0;
    }
  }

  // Returns `size` zeros after a permanent error.
  [[nodiscard]] std::string read_bytes(const FileDescriptor& file, std::uint64_t offset,
                                       std::size_t size) const {
    std::string bytes;
    try {
      bytes = file.read_bytes(offset, size);
    } catch (const StorageError&) {
      if (++read_error_count_ <= kMaxReadRetryCount) throw;
      bytes.resize(size);
    }
    return bytes;
  }

  // Returns fewer than kPageSize bytes beyond the end of the database.
  [[nodiscard]] std::string read_page(std::uint64_t page_number) const {
    if (const auto found = frame_indexes_.find(page_number); found != frame_indexes_.end()) {
      return read_bytes(*log_, sqlite::get_frame_offset(found->second) + sqlite::kFrameHeaderSize,
                        kPageSize);
    }
    if (page_number == 0 || page_number > (database_size_ + kPageSize - 1) / kPageSize) return {};
    const std::uint64_t offset = (page_number - 1) * kPageSize;
    return read_bytes(*database_, offset, std::min(kPageSize, database_size_ - offset));
  }

  void search_page(std::uint64_t page_number) const {
    const std::string page = read_page(page_number);
    for (std::size_t offset = page.find(kIdColumnType, 1); offset != std::string::npos;
         offset = page.find(kIdColumnType, offset + 1)) {
      if (const Record record = read_record(std::string_view(page).substr(offset - 1))) {
        on_record_(*record);
      }
    }
  }

  // Returns null unless `page_suffix` starts with an intact row.
  [[nodiscard]] Record read_record(std::string_view page_suffix) const {
    const std::optional<RowLayout> layout = parse_row_header(page_suffix);
    if (!layout || layout->digest_size == 0 || layout->row_size > database_size_ + log_size_) {
      return nullptr;
    }
    const std::size_t local_size = compute_local_size(layout->row_size);
    if (local_size > page_suffix.size()) return nullptr;
    std::string row(page_suffix.substr(0, local_size));
    std::string page(page_suffix.substr(local_size, kPageNumberSize));
    while (row.size() < layout->row_size) {
      if (page.size() < kPageNumberSize) return nullptr;
      page = read_page(decode_row_integer(std::string_view(page).substr(0, kPageNumberSize)));
      if (page.size() <= kPageNumberSize) return nullptr;
      row.append(page, kPageNumberSize, layout->row_size - row.size());
    }
    const std::uint64_t digest = decode_row_integer(
        std::string_view(row).substr(layout->digest_offset, layout->digest_size));
    row.erase(0, layout->record_offset);
    if (compute_record_digest(row) != digest) return nullptr;
    try {
      return decode_record(std::move(row));
    } catch (const CorruptDataError&) {
      return nullptr;
    }
  }

  const std::unique_ptr<FileDescriptor>& database_;
  const std::unique_ptr<FileDescriptor>& log_;
  int& read_error_count_;
  std::uint64_t database_size_;
  std::uint64_t log_size_;
  const std::function<void(const StoredRecord&)>& on_record_;
  std::map<std::uint64_t, std::size_t> frame_indexes_;  // Of the log's last version of each page.
};

}  // namespace

StoreFiles open_store_files(const std::filesystem::path& path) {
  return open_store_files(path, path);
}

StoreFiles open_store_files(const std::filesystem::path& path,
                            const std::filesystem::path& previous_path) {
  return {open_existing_file(path), open_existing_file(sqlite::get_log_path(previous_path))};
}

void find_intact_records(StoreFiles& files,
                         const std::function<void(const StoredRecord&)>& on_record) {
  RecordSalvager(files, on_record).search_files();
}

void find_logged_records(StoreFiles& files,
                         const std::function<void(const StoredRecord&)>& on_record) {
  RecordSalvager(files, on_record).search_log();
}

void find_overwritten_records(StoreFiles& files,
                              const std::function<void(const StoredRecord&)>& on_record) {
  RecordSalvager(files, on_record).search_overwritten_pages();
}

}  // namespace neroli
