#include "storage/store_note.h"

#include <linux/keyctl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "jobs/job_record.h"

namespace neroli {
namespace {

constexpr std::string_view kKeyDescriptionPrefix = "neroli:";
constexpr std::chrono::minutes kNoteRefreshInterval{1};
// The default quotas are 200 keys, and 1,000,000 for root.
constexpr std::size_t kMaxUserNoteCount = 64;
constexpr std::size_t kMaxRootNoteCount = 2048;

// With it, 64 notes stay within the default quota of 20,000 bytes.
constexpr std::size_t kMaxNotedPathSize = 128;

// Precedes the bytes in the key's payload. They can be followed by the NoteTags, the path
// that has `path_digest`, and one byte with the path's size.
struct NoteHeader {
  std::int64_t write_time = 0;  // In ticks of the steady clock, which all processes share.
  std::uint64_t path_digest = 0;
};

// Only a thread that possesses a key may read it, and systemd gives a service no such keyring.
// Later threads share the process keyring. After a thread keyring, each would get one of its own,
// and each keyring counts toward the user's quota.
void possess_user_keyring() {
  ::syscall(SYS_keyctl, KEYCTL_LINK, KEY_SPEC_USER_KEYRING, KEY_SPEC_PROCESS_KEYRING);
}

// `operation` is KEYCTL_READ or KEYCTL_DESCRIBE. Returns no bytes on an error.
std::string query_key(int operation, std::int64_t key_id) {
  std::string bytes;
  while (true) {
    const std::size_t capacity = bytes.size();
    const std::int64_t size = ::syscall(SYS_keyctl, operation, key_id, bytes.data(), capacity);
    bytes.resize(std::max<std::int64_t>(size, 0));
    if (bytes.size() <= capacity) return bytes;
  }
}

NoteHeader decode_note_header(std::string_view payload) {
  NoteHeader header;
  if (payload.size() >= sizeof(header))
    std::memcpy(static_cast<void*>(&header), payload.data(), sizeof(header));
  return header;
}

void evict_oldest_notes() {
  const std::size_t max_count = ::getuid() == 0 ? kMaxRootNoteCount : kMaxUserNoteCount;
  possess_user_keyring();
  const std::string key_ids = query_key(KEYCTL_READ, KEY_SPEC_USER_KEYRING);
  if (key_ids.size() / sizeof(std::int32_t) <= max_count) return;
  std::vector<std::pair<std::int64_t, std::int32_t>> notes;
  for (std::size_t offset = 0; offset < key_ids.size(); offset += sizeof(std::int32_t)) {
    std::int32_t key_id = 0;
    std::memcpy(&key_id, &key_ids[offset], sizeof(key_id));
    // The format is "type;uid;gid;permissions;description".
    const std::string attributes = query_key(KEYCTL_DESCRIBE, key_id);
    if (!attributes.substr(attributes.rfind(';') + 1).starts_with(kKeyDescriptionPrefix)) continue;
    notes.emplace_back(decode_note_header(query_key(KEYCTL_READ, key_id)).write_time, key_id);
  }
  std::ranges::sort(notes, std::greater{});
  // Evicting an eighth at once keeps most starts from reading every note.
  for (std::size_t index = max_count - (max_count / 8); index < notes.size(); ++index) {
    ::syscall(SYS_keyctl, KEYCTL_UNLINK, notes[index].second, KEY_SPEC_USER_KEYRING);
  }
}

std::string get_canonical_path(const std::filesystem::path& path) {
  std::error_code error;
  return weakly_canonical(absolute(path), error);
}

}  // namespace

StoreNote::StoreNote(std::string_view name, const std::filesystem::path& directory, NoteTags tags)
    : description_(std::string(kKeyDescriptionPrefix).append(name)),
      directory_(get_canonical_path(directory)),
      path_digest_(compute_record_digest(directory_)),
      tags_(tags) {}

std::optional<StoreNote::Content> StoreNote::read_content() const {
  possess_user_keyring();
  const std::int64_t key_id =
      ::syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_USER_KEYRING, "user", description_.c_str(), 0);
  const std::string payload = key_id < 0 ? "" : query_key(KEYCTL_READ, key_id);
  if (payload.size() < sizeof(NoteHeader)) return std::nullopt;
  Content content{decode_note_header(payload).path_digest, {}, payload.substr(sizeof(NoteHeader))};
  const std::size_t path_size = static_cast<unsigned char>(payload.back());
  if (sizeof(NoteTags) + path_size >= content.bytes.size()) return content;
  const std::size_t path_offset = content.bytes.size() - path_size - 1;
  const std::string path = content.bytes.substr(path_offset, path_size);
  if (compute_record_digest(path) != content.path_digest) return content;
  const std::size_t tag_offset = path_offset - sizeof(NoteTags);
  NoteTags tags;
  std::memcpy(static_cast<void*>(&tags), &content.bytes[tag_offset], sizeof(tags));
  if (tags.secret_digest == tags_.secret_digest || tags.address_digest == tags_.address_digest)
    content.directory = path;
  content.bytes.resize(tag_offset);
  return content;
}

std::string StoreNote::read_bytes() const {
  const std::optional<Content> content = read_content();
  return content && content->path_digest == path_digest_ ? content->bytes : "";
}

std::optional<StoreNote::Content> StoreNote::read_other_note() const {
  std::optional<Content> content = read_content();
  if (content && content->path_digest == path_digest_) content.reset();
  return content;
}

void StoreNote::write_bytes(std::string bytes) {
  bytes_ = std::move(bytes);
  write_time_ = std::chrono::steady_clock::now();
  const NoteHeader header{write_time_.time_since_epoch().count(), path_digest_};
  std::string payload =
      std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes_;
  if (directory_.size() <= kMaxNotedPathSize)
    payload.append(reinterpret_cast<const char*>(&tags_), sizeof(tags_))
        .append(directory_)
        .push_back(static_cast<char>(directory_.size()));
  const std::int64_t previous_id =
      std::exchange(key_id_, ::syscall(SYS_add_key, "user", description_.c_str(), payload.data(),
                                       payload.size(), KEY_SPEC_USER_KEYRING));
  if (key_id_ >= 0) {
    if (key_id_ != previous_id) evict_oldest_notes();
    return;
  }
  const std::string cause = std::generic_category().message(errno);
  if (!read_bytes().empty())
    throw StorageError("cannot update the job store's note in the kernel keyring: " + cause);
  if (previous_id < 0) return;
  spdlog::warn(
      "cannot write to the kernel keyring ({}), so a restart of this process counts as a reboot",
      cause);
}

void StoreNote::refresh_bytes() {
  if (key_id_ != 0 && std::chrono::steady_clock::now() - write_time_ >= kNoteRefreshInterval)
    write_bytes(bytes_);
}

}  // namespace neroli
