#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <map>
#include <mutex>
#include <span>
#include <tuple>
#include <type_traits>
#include <utility>

#include "base/errors.h"
#include "storage/descriptor_cache.h"
#include "storage/file_descriptor.h"
#include "storage/io_threads.h"

namespace neroli {
namespace {

// Marks a file that is unlinked with its last reference, or by the next process.
constexpr std::string_view kTemporaryPrefix = ".temporary-";
constexpr char kRemovedNameSeparator = '=';  // In such a name, it precedes the previous one.
constexpr std::size_t kMaxDescriptorCount = 64;
constexpr std::size_t kMaxIoThreadCount = 64;
constexpr std::size_t kPrefetchThreadCount = 2;
constexpr std::size_t kMaxPrefetchCount = 4096;
constexpr std::uint64_t kMaxDefaultFreeBytes = std::uint64_t{256} << 20;

// Returns 0 after an error.
std::uint64_t get_file_system_type(const std::filesystem::path& path) {
  struct statfs status{};
  return ::statfs(path.c_str(), &status) == 0 ? static_cast<std::uint32_t>(status.f_type) : 0;
}

// The operations in progress. Thread-safe.
class OperationTracker {
 public:
  // Lists one operation during its lifetime.
  class Scope {
   public:
    explicit Scope(OperationTracker& tracker) : tracker_(tracker) {
      const std::lock_guard lock(tracker_.mutex_);
      id_ = ++tracker_.last_id_;
      tracker_.start_times_.emplace(id_, std::chrono::steady_clock::now());
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      const std::lock_guard lock(tracker_.mutex_);
      tracker_.start_times_.erase(id_);
    }

   private:
    OperationTracker& tracker_;
    std::uint64_t id_ = 0;
  };

  [[nodiscard]] std::uint64_t get_oldest_id() {
    const std::lock_guard lock(mutex_);
    return start_times_.empty() ? 0 : start_times_.begin()->first;
  }

  [[nodiscard]] bool has_operation_older_than(std::chrono::milliseconds age) {
    const std::lock_guard lock(mutex_);
    return !start_times_.empty() &&
           std::chrono::steady_clock::now() - start_times_.begin()->second >= age;
  }

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::chrono::steady_clock::time_point> start_times_;  // By ID.
  std::uint64_t last_id_ = 0;
};

// One file's part of the used bytes of its directory. Thread-safe.
class SpaceCharge {
 public:
  SpaceCharge(std::shared_ptr<std::atomic<std::uint64_t>> used_bytes, std::uint64_t byte_count)
      : used_bytes_(std::move(used_bytes)), byte_count_(byte_count) {
    *used_bytes_ += byte_count;
  }
  SpaceCharge(const SpaceCharge&) = delete;
  SpaceCharge& operator=(const SpaceCharge&) = delete;
  ~SpaceCharge() { *used_bytes_ -= byte_count_; }

  // Returns false, and adds nothing, if the used bytes would exceed `max_used_bytes`.
  [[nodiscard]] bool try_add_bytes(std::uint64_t byte_count, std::uint64_t max_used_bytes) {
    std::uint64_t used_bytes = *used_bytes_;
    do {
      if (used_bytes + byte_count > max_used_bytes) return false;
    } while (!used_bytes_->compare_exchange_weak(used_bytes, used_bytes + byte_count));
    byte_count_ += byte_count;
    return true;
  }

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> used_bytes_;
  std::atomic<std::uint64_t> byte_count_;
};

// What the files of one directory share. They can outlive their FileSystem.
struct Volume {
  Volume(const std::filesystem::path& directory, PosixFileSystemOptions options)
      : directory(directory),
        options(std::move(options)),
        is_in_memory(is_memory_backed(directory)) {}

  // Returns the result of `work`. In a FileWaitScope, another thread runs it, and can outlive the
  // call.
  template <typename Work>
  std::invoke_result_t<Work> run_operation(Work work) {
    const FileWaitScope* const scope = FileWaitScope::find_current_scope();
    if (scope == nullptr) return work();
    if (const auto timeout = scope->get_timeout();
        timeout && operations.has_operation_older_than(*timeout))
      throw StorageError(fmt::format("{} does not respond", directory.string()));
    const auto result = std::make_shared<std::invoke_result_t<Work>>();
    io_threads.run_work([result, work = std::move(work)]() mutable { *result = work(); }, *scope);
    return std::move(*result);
  }

  [[nodiscard]] std::uint64_t get_max_bytes() const {
    return std::min(options.max_bytes.value_or(UINT64_MAX), DiskUsage::kMaxCapacityBytes);
  }

  // Disregards options.max_bytes.
  [[nodiscard]] std::uint64_t measure_available_bytes() {
    const OperationTracker::Scope operation(operations);
    std::uint64_t byte_count =
        is_in_memory ? options.memory_accountant.get_available_bytes(MemoryClass::kEvictable)
                     : UINT64_MAX;
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(directory, error);
    // Some network file systems report no size.
    if (!error && space.capacity > 0) {
      const std::uint64_t min_free_bytes =
          options.min_free_bytes.value_or(std::min(space.capacity / 16, kMaxDefaultFreeBytes));
      byte_count =
          std::min(byte_count, space.available - std::min(space.available, min_free_bytes));
    }
    capacity_bytes = std::min(*used_bytes + std::min(byte_count, get_max_bytes()), get_max_bytes());
    return byte_count;
  }

  [[nodiscard]] std::uint64_t get_free_bytes() {
    const std::uint64_t max_bytes = get_max_bytes();
    return std::min(measure_available_bytes(), max_bytes - std::min(max_bytes, used_bytes->load()));
  }

  // Adds `byte_count` to `charge`, or throws DiskFullError.
  void reserve_space(SpaceCharge& charge, std::uint64_t byte_count) {
    if (byte_count <= get_free_bytes() && charge.try_add_bytes(byte_count, get_max_bytes())) return;
    wait_for_removals();
    if (byte_count > measure_available_bytes()) {
      throw DiskFullError(
          fmt::format("cannot write to {}: {}", directory.string(),
                      is_in_memory ? "it is memory-backed, and full or at the limit of --memory"
                                   : "the disk is full, apart from the job store's reserve"));
    }
    if (charge.try_add_bytes(byte_count, get_max_bytes())) return;
    throw DiskFullError(fmt::format("cannot write to {}: the disk is full at the {} MiB of --disk",
                                    directory.string(), get_max_bytes() >> 20));
  }

  void wait_for_removals() {
    const OperationTracker::Scope operation(operations);
    removal_thread.wait_until_idle();
    // btrfs reports the space of an unlinked file only after its next commit, up to 30 s later.
    if (get_file_system_type(directory) == BTRFS_SUPER_MAGIC)
      FileDescriptor(directory, O_RDONLY | O_DIRECTORY).sync_volume();
  }

  std::filesystem::path directory;
  PosixFileSystemOptions options;
  bool is_in_memory;
  // Includes the bytes of failed appends. A removal that hangs can outlive the volume.
  std::shared_ptr<std::atomic<std::uint64_t>> used_bytes =
      std::make_shared<std::atomic<std::uint64_t>>(0);
  std::atomic<std::uint64_t> capacity_bytes = 0;
  std::atomic<std::uint64_t> read_bytes = 0;
  std::atomic<std::uint64_t> written_bytes = 0;
  OperationTracker operations;
  DescriptorCache descriptors{kMaxDescriptorCount};
  IoThreads removal_thread{1};  // Unlinking takes about 0.1 s per gigabyte.
  IoThreads prefetch_threads{kPrefetchThreadCount};
  IoThreads io_threads{kMaxIoThreadCount};
};

class PosixFile final : public File, public std::enable_shared_from_this<PosixFile> {
 public:
  PosixFile(std::shared_ptr<Volume> volume, std::string name, int flags,
            std::shared_ptr<SpaceCharge> charge)
      : volume_(std::move(volume)),
        charge_(std::move(charge)),
        name_(std::move(name)),
        size_(get_descriptor(flags)->get_size()),
        reservation_(volume_->options.memory_accountant.charge_bytes(get_memory_size())) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;

  ~PosixFile() override {
    std::shared_ptr<const FileDescriptor> descriptor = volume_->descriptors.take_descriptor(this);
    if (!name_.starts_with(kTemporaryPrefix)) return;
    volume_->removal_thread.post_work([path = volume_->directory / name_,
                                       charge = std::move(charge_),
                                       descriptor = std::move(descriptor)]() mutable {
      descriptor = nullptr;
      ::unlink(path.c_str());
    });
  }

  std::uint64_t append_bytes(std::string_view bytes) override {
    if (FileWaitScope::find_current_scope() == nullptr) return write_buffers(std::array{bytes});
    return append_buffers(std::vector<std::string>(1, std::string(bytes)));
  }

  std::uint64_t append_buffers(std::vector<std::string> buffers) override {
    return volume_->run_operation([self = shared_from_this(), buffers = std::move(buffers)] {
      return self->write_buffers(buffers);
    });
  }

  void prefetch_bytes(std::uint64_t offset, std::size_t size) const override {
    if (volume_->prefetch_threads.count_unfinished_work() >= kMaxPrefetchCount) return;
    volume_->prefetch_threads.post_work([weak_self = weak_from_this(), offset, size] {
      try {
        if (const auto self = weak_self.lock())
          self->get_descriptor()->prefetch_bytes(offset, size);
      } catch (const std::runtime_error&) {
        return;  // The read reports it.
      }
    });
  }

  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::size_t size) const override {
    // The range can come from a corrupt file, so it is checked before memory is allocated.
    if (offset > size_ || size > size_ - offset) {
      throw CorruptDataError(
          fmt::format("a position file of size={} ends before offset={} + size={}", size_.load(),
                      offset, size));
    }
    volume_->read_bytes += size;
    std::string bytes(size, '\0');
    if (FileWaitScope::find_current_scope() != nullptr) {
      const auto descriptor = volume_->descriptors.find_descriptor(this);
      if (descriptor && descriptor->try_read_cached_bytes(offset, bytes)) return bytes;
    }
    return volume_->run_operation(
        [self = shared_from_this(), offset, bytes = std::move(bytes)]() mutable {
          const OperationTracker::Scope operation(self->volume_->operations);
          self->get_descriptor()->read_into_buffer(offset, bytes);
          return std::move(bytes);
        });
  }

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  void sync_file() override { get_descriptor()->sync_file(); }
  void release_cache() override { get_descriptor()->release_cache(); }

  // Does nothing if the file is absent.
  void rename_file(std::string new_name) {
    const std::lock_guard lock(name_mutex_);
    const std::filesystem::path path = volume_->directory / name_;
    if (::rename(path.c_str(), (volume_->directory / new_name).c_str()) != 0 && errno != ENOENT) {
      throw_storage_error("rename", path, errno);
    }
    name_ = std::move(new_name);
  }

 private:
  template <typename Buffers>
  std::uint64_t write_buffers(const Buffers& buffers) {
    std::uint64_t byte_count = 0;
    for (const std::string_view bytes : buffers) byte_count += bytes.size();
    volume_->reserve_space(*charge_, byte_count);
    const OperationTracker::Scope operation(volume_->operations);
    const std::lock_guard lock(append_mutex_);
    const std::shared_ptr<const FileDescriptor> descriptor = get_descriptor();
    const std::uint64_t offset = size_;
    std::uint64_t end = offset;
    for (const std::string_view bytes : buffers)
      descriptor->write_bytes(std::exchange(end, end + bytes.size()), bytes);
    size_ = end;
    volume_->written_bytes += byte_count;
    reservation_.set_byte_count(get_memory_size());
    return offset;
  }

  // `first_flags` are those of the first open(2). The absence of a file after that is lost data.
  std::shared_ptr<const FileDescriptor> get_descriptor(
      std::optional<int> first_flags = std::nullopt) const {
    const OperationTracker::Scope operation(volume_->operations);
    const std::lock_guard lock(name_mutex_);
    return volume_->descriptors.get_descriptor(this, [&] {
      const std::filesystem::path path = volume_->directory / name_;
      if (!first_flags && !has_file(path)) {
        throw CorruptDataError(fmt::format("{} no longer exists", path.string()));
      }
      // Another program may have deleted the directory, or the data directory with it.
      if ((first_flags.value_or(0) & O_CREAT) != 0 && !has_file(volume_->directory)) {
        restore_private_directory(volume_->directory.parent_path());
        restore_private_directory(volume_->directory);
      }
      auto descriptor = std::make_shared<const FileDescriptor>(path, first_flags.value_or(O_RDWR));
      // Their readers prefetch exactly what they need.
      if (name_.starts_with(kTemporaryPrefix)) descriptor->disable_readahead();
      return descriptor;
    });
  }

  [[nodiscard]] std::uint64_t get_memory_size() const {
    return volume_->is_in_memory ? size_.load() : 0;
  }

  std::shared_ptr<Volume> volume_;
  std::shared_ptr<SpaceCharge> charge_;
  mutable std::mutex name_mutex_;
  std::string name_;
  std::mutex append_mutex_;
  std::atomic<std::uint64_t> size_;  // Excludes the bytes of a failed append.
  MemoryReservation reservation_;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::shared_ptr<Volume> volume) : volume_(std::move(volume)) {
    for (const std::string& name : list_directory_names(volume_->directory)) {
      if (name.starts_with(kTemporaryPrefix)) {
        remove_file(name);
        continue;
      }
      std::error_code error;
      const std::uint64_t size = std::filesystem::file_size(volume_->directory / name, error);
      if (!error) named_files_[name].charge = create_charge(size);
    }
    std::ignore = volume_->get_free_bytes();
  }

  std::shared_ptr<File> create_file(const std::string& name) override {
    // Truncation would destroy the contents for those who have the old file open.
    remove_file(name);
    return open_named_file(name, O_RDWR | O_CREAT | O_EXCL);
  }

  std::shared_ptr<File> create_temporary_file() override {
    return volume_->run_operation([volume = volume_, name = create_temporary_name()] {
      return std::make_shared<PosixFile>(volume, name, O_RDWR | O_CREAT | O_EXCL,
                                         std::make_shared<SpaceCharge>(volume->used_bytes, 0));
    });
  }

  std::shared_ptr<File> open_file(const std::string& name) override {
    return open_named_file(name, O_RDWR);
  }

  void remove_file(const std::string& name) override {
    validate_name(name);
    const std::lock_guard lock(mutex_);
    const auto entry = named_files_.extract(name);
    const std::filesystem::path path = volume_->directory / name;
    // A referenced file needs a name, because its descriptor can be closed.
    if (const std::shared_ptr<PosixFile> file = entry ? entry.mapped().file.lock() : nullptr) {
      file->rename_file(create_temporary_name() + kRemovedNameSeparator + name);
    } else {
      remove_existing_file(path);
    }
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names = list_directory_names(volume_->directory);
    std::erase_if(names,
                  [](const std::string& name) { return name.starts_with(kTemporaryPrefix); });
    std::ranges::sort(names);
    return names;
  }

  std::vector<std::string> list_removed_files() override {
    std::vector<std::string> names;
    for (const std::string& name : list_directory_names(volume_->directory)) {
      const std::size_t index = name.find(kRemovedNameSeparator);
      if (name.starts_with(kTemporaryPrefix) && index != std::string::npos)
        names.push_back(name.substr(index + 1));
    }
    return names;
  }

  std::uint64_t get_free_bytes() override {
    return volume_->run_operation([volume = volume_] { return volume->get_free_bytes(); });
  }
  [[nodiscard]] DiskUsage get_usage() const override {
    return {*volume_->used_bytes, volume_->capacity_bytes, volume_->read_bytes,
            volume_->written_bytes};
  }
  [[nodiscard]] std::uint64_t get_oldest_operation_id() const override {
    return volume_->operations.get_oldest_id();
  }

 private:
  struct NamedFile {
    std::weak_ptr<PosixFile> file;
    std::shared_ptr<SpaceCharge> charge;
  };

  std::shared_ptr<SpaceCharge> create_charge(std::uint64_t byte_count) {
    return std::make_shared<SpaceCharge>(volume_->used_bytes, byte_count);
  }

  static void validate_name(const std::string& name) {
    if (name.empty() || name == "." || name == ".." ||
        name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      throw StorageError(fmt::format("file name {:?} is not a single path component", name));
    }
  }

  std::string create_temporary_name() {
    return fmt::format("{}{}", kTemporaryPrefix, temporary_file_count_++);
  }

  std::shared_ptr<File> open_named_file(const std::string& name, int flags) {
    validate_name(name);
    const std::lock_guard lock(mutex_);
    const auto entry = named_files_.find(name);
    const bool is_known = entry != named_files_.end();
    if (std::shared_ptr<File> file = is_known ? entry->second.file.lock() : nullptr) return file;
    const std::shared_ptr<SpaceCharge> charge = is_known ? entry->second.charge : create_charge(0);
    auto file = std::make_shared<PosixFile>(volume_, name, flags, charge);
    named_files_[name] = {file, charge};
    return file;
  }

  std::shared_ptr<Volume> volume_;
  std::mutex mutex_;
  std::map<std::string, NamedFile> named_files_;
  std::atomic<std::uint64_t> temporary_file_count_ = 0;
};

}  // namespace

std::unique_ptr<FileSystem> create_posix_file_system(const std::filesystem::path& directory,
                                                     const PosixFileSystemOptions& options) {
  create_private_directory(directory);
  return std::make_unique<PosixFileSystem>(std::make_shared<Volume>(directory, options));
}

bool is_memory_backed(const std::filesystem::path& path) {
  const std::uint64_t type = get_file_system_type(path);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
}

}  // namespace neroli
