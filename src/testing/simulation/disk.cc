#include "testing/simulation/disk.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace neroli::simulation {

class Disk::MemoryFile final : public File {
 public:
  explicit MemoryFile(Disk& disk) : disk_(disk) {}
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() override { disk_.used_bytes_ -= contents_.size(); }

  std::uint64_t append_bytes(std::string_view bytes) override {
    disk_.throw_if_faulty();
    throw_if_deleted();
    const std::uint64_t offset = contents_.size();
    const std::uint64_t free_bytes = disk_.get_free_bytes();
    contents_.append(bytes.substr(0, free_bytes));
    disk_.written_bytes_ += bytes.size();
    disk_.used_bytes_ += contents_.size() - offset;
    if (bytes.size() > free_bytes) {
      throw DiskFullError(
          fmt::format("append of size={} exceeds free_bytes={}", bytes.size(), free_bytes));
    }
    return offset;
  }

  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::size_t size) const override {
    disk_.throw_if_faulty();
    throw_if_deleted();
    if (disk_.is_read_failing_ || disk_.failing_read_count_ > 0) {
      --disk_.failing_read_count_;
      throw StorageError("the simulated read fails");
    }
    if (disk_.is_read_truncating_ || offset > contents_.size() ||
        size > contents_.size() - offset) {
      throw CorruptDataError(fmt::format("read at offset={} of size={} exceeds file_size={}",
                                         offset, size, contents_.size()));
    }
    disk_.read_bytes_ += size;
    std::string bytes = contents_.substr(offset, size);
    if (disk_.is_read_corrupting_ && size > 0) bytes.front() ^= 1;
    return bytes;
  }

  [[nodiscard]] std::uint64_t get_size() const override {
    disk_.throw_if_faulty();
    return contents_.size();
  }

  void sync_file() override {
    disk_.throw_if_faulty();
    if (disk_.is_sync_failing_) throw StorageError("the simulated sync fails");
    synced_size_ = contents_.size();
  }

  void release_cache() override {}

  [[nodiscard]] std::size_t get_synced_size() const { return synced_size_; }
  [[nodiscard]] const std::string& get_contents() const { return contents_; }

  void set_contents(std::string contents) {
    disk_.used_bytes_ += contents.size() - contents_.size();
    contents_ = std::move(contents);
  }

  void zero_contents() { std::ranges::fill(contents_, 0); }
  void mark_deleted() { is_deleted_ = true; }

  void damage_contents(Random& random, std::size_t intact_size = 0) {
    if (contents_.size() <= intact_size) return;
    std::string contents = contents_;
    const std::size_t offset = random.draw_integer(intact_size, contents.size() - 1);
    if (random.draw_boolean(0.4)) {
      contents[offset] = static_cast<char>(contents[offset] ^ (1 << random.draw_integer(0, 7)));
    } else {
      contents.resize(offset);
      if (random.draw_boolean(0.5)) contents.resize(contents_.size(), '\0');
    }
    set_contents(std::move(contents));
  }

 private:
  void throw_if_deleted() const {
    if (is_deleted_) throw CorruptDataError("the simulated file no longer exists");
  }

  Disk& disk_;
  std::string contents_;
  std::size_t synced_size_ = 0;
  bool is_deleted_ = false;
};

class Disk::Mount final : public FileSystem {
 public:
  explicit Mount(Disk& disk) : disk_(disk), generation_(disk.mount_generation_) {}

  std::shared_ptr<File> create_file(const std::string& name) override {
    disk_.throw_if_faulty();
    return disk_.files_[name] = std::make_shared<MemoryFile>(disk_);
  }

  std::shared_ptr<File> create_temporary_file() override {
    disk_.throw_if_faulty();
    auto file = std::make_shared<MemoryFile>(disk_);
    disk_.temporary_files_.push_back(file);
    return file;
  }

  std::shared_ptr<File> open_file(const std::string& name) override {
    disk_.throw_if_faulty();
    const auto entry = disk_.files_.find(name);
    if (entry == disk_.files_.end()) throw StorageError(fmt::format("file {} is absent", name));
    return entry->second;
  }

  void remove_file(const std::string& name) override {
    if (generation_ != disk_.mount_generation_) return;
    disk_.throw_if_faulty();
    disk_.files_.erase(name);
  }

  std::vector<std::string> list_files() override {
    disk_.throw_if_faulty();
    std::vector<std::string> names;
    names.reserve(disk_.files_.size());
    for (const auto& [name, file] : disk_.files_) names.push_back(name);
    return names;
  }

  std::uint64_t get_free_bytes() override { return disk_.get_free_bytes(); }
  [[nodiscard]] DiskUsage get_usage() const override {
    return {disk_.used_bytes_, std::min(disk_.capacity_bytes_, DiskUsage::kMaxCapacityBytes),
            disk_.read_bytes_, disk_.written_bytes_};
  }

 private:
  Disk& disk_;
  std::uint64_t generation_;
};

std::unique_ptr<FileSystem> Disk::mount_file_system() { return std::make_unique<Mount>(*this); }

std::uint64_t Disk::get_free_bytes() const {
  return capacity_bytes_ - std::min(capacity_bytes_, used_bytes_);
}

DiskSnapshot Disk::take_snapshot() const {
  DiskSnapshot snapshot;
  for (const auto& [name, file] : files_) snapshot[name] = file->get_contents();
  return snapshot;
}

void Disk::restore_snapshot(const DiskSnapshot& snapshot) {
  files_.clear();
  for (const auto& [name, contents] : snapshot) {
    files_[name] = std::make_shared<MemoryFile>(*this);
    files_[name]->set_contents(contents);
  }
}

void Disk::zero_file(const std::string& name) {
  if (const auto file = files_.find(name); file != files_.end()) file->second->zero_contents();
}

void Disk::delete_temporary_files() {
  for (const std::weak_ptr<MemoryFile>& entry : temporary_files_) {
    if (const std::shared_ptr<MemoryFile> file = entry.lock()) file->mark_deleted();
  }
}

void Disk::damage_random_file(Random& random) {
  if (!files_.empty()) damage_file(random.draw_element(files_).first, random);
  std::erase_if(temporary_files_, [](const auto& file) { return file.expired(); });
  if (!temporary_files_.empty())
    random.draw_element(temporary_files_).lock()->damage_contents(random);
}

void Disk::lose_unsynced_writes(Random& random) {
  for (const auto& [name, file] : decltype(files_)(files_)) {
    if (random.draw_boolean(0.5)) damage_file(name, random, file->get_synced_size());
  }
}

void Disk::damage_file(const std::string& name, Random& random, std::size_t intact_size) {
  if (intact_size == 0 && random.draw_boolean(0.25)) {
    files_.erase(name);
  } else {
    files_.at(name)->damage_contents(random, intact_size);
  }
}

void Disk::throw_if_faulty() const {
  if (is_faulty_) throw StorageError("simulated input/output error");
}

}  // namespace neroli::simulation
