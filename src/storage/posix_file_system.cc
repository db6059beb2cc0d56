#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <mutex>

#include "base/errors.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

// Names a temporary file between its creation and its removal.
constexpr std::string_view kTemporaryPrefix = ".temporary-";

class PosixFile final : public File {
 public:
  PosixFile(const std::filesystem::path& path, int flags)
      : descriptor_(path, flags), size_(descriptor_.get_size()) {}

  std::uint64_t append_bytes(std::string_view bytes) override {
    const std::lock_guard lock(append_mutex_);
    const std::uint64_t offset = size_;
    descriptor_.write_bytes(offset, bytes);
    size_ = offset + bytes.size();
    return offset;
  }

  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::size_t size) const override {
    return descriptor_.read_bytes(offset, size);
  }

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }

 private:
  FileDescriptor descriptor_;
  std::mutex append_mutex_;
  std::atomic<std::uint64_t> size_;  // Excludes the bytes of a failed append.
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {
    create_private_directory(directory_);
    for (const std::string& name : list_directory()) {
      if (name.starts_with(kTemporaryPrefix)) remove_file(name);
    }
  }

  std::shared_ptr<File> create_file(const std::string& name) override {
    // Truncation would destroy the contents for those who have the old file open.
    remove_file(name);
    return std::make_shared<PosixFile>(get_path(name), O_RDWR | O_CREAT | O_EXCL);
  }

  std::shared_ptr<File> create_temporary_file() override {
    const std::string name = fmt::format("{}{}", kTemporaryPrefix, temporary_file_count_++);
    std::shared_ptr<File> file = create_file(name);
    remove_file(name);
    return file;
  }

  std::shared_ptr<File> open_file(const std::string& name) override {
    return std::make_shared<PosixFile>(get_path(name), O_RDWR);
  }

  void remove_file(const std::string& name) override {
    const std::filesystem::path path = get_path(name);
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) throw_storage_error("remove", path, errno);
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names = list_directory();
    std::erase_if(names,
                  [](const std::string& name) { return name.starts_with(kTemporaryPrefix); });
    std::ranges::sort(names);
    return names;
  }

 private:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    if (name.empty() || name == "." || name == ".." ||
        name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      throw StorageError(fmt::format("file name {:?} is not a single path component", name));
    }
    return directory_ / name;
  }

  [[nodiscard]] std::vector<std::string> list_directory() const {
    std::vector<std::string> names;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        names.push_back(entry.path().filename().string());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      throw_storage_error("list", directory_, error.code().value());
    }
    return names;
  }

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> temporary_file_count_ = 0;
};

}  // namespace

std::unique_ptr<FileSystem> create_posix_file_system(const std::filesystem::path& directory) {
  return std::make_unique<PosixFileSystem>(directory);
}

}  // namespace neroli
