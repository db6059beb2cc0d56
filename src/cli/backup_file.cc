#include "cli/backup_file.h"

#include <fmt/core.h>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>  // Compiles Boost.JSON, whose parser is incremental.
#include <system_error>
#include <utility>

#include "base/errors.h"
#include "cli/process.h"

namespace neroli::cli {
namespace {

// All versions have one layout. Version 2 adds options and solution records, and version 3 owners
// and tombstones, which a reader of only earlier versions may misread.
constexpr std::int64_t kBackupVersion = 3;
constexpr std::size_t kBackupBlockSize = std::size_t{1} << 20;

// The handler of boost::json::basic_parser. A method returns false for an event that a backup does
// not have there.
class BackupHandler {
 public:
  using Error = boost::json::error_code;
  using Text = boost::json::string_view;
  // NOLINTBEGIN(readability-identifier-naming): Boost.JSON's names.
  static constexpr std::size_t max_object_size = 2;
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = 32;
  static constexpr std::size_t max_string_size = std::size_t{1} << 30;
  // NOLINTEND(readability-identifier-naming)

  explicit BackupHandler(const std::function<void(std::string)>& on_record)
      : on_record_(on_record) {}

  bool on_document_end(Error& error) const {
    return require_condition(has_version_ && has_records_, error);
  }
  bool on_object_begin(Error& error) const { return require_condition(key_.empty(), error); }
  bool on_array_begin(Error& error) {
    return require_condition(key_ == "records" && !std::exchange(has_records_, true), error);
  }
  bool on_string_part(Text part, auto&&...) {
    text_.append(part.data(), part.size());
    return true;
  }
  bool on_key_part(Text part, auto&&...) { return on_string_part(part); }
  bool on_key(Text part, auto&&...) {
    key_ = take_text(part);
    return true;
  }
  bool on_string(Text part, std::size_t /*size*/, Error& error) {
    if (!require_condition(key_ == "records" && has_records_, error)) return false;
    on_record_(take_text(part));
    return true;
  }
  bool on_int64(std::int64_t value, Text /*text*/, Error& error) {
    has_version_ = key_ == "neroli_backup" && value >= 1 && value <= kBackupVersion;
    return require_condition(has_version_, error);
  }

  static bool on_document_begin(auto&&...) { return true; }
  static bool on_object_end(auto&&...) { return true; }
  static bool on_array_end(auto&&...) { return true; }
  static bool on_number_part(Text /*text*/, Error& /*error*/) { return true; }
  static bool on_comment_part(Text /*text*/, Error& /*error*/) { return true; }
  static bool on_comment(Text /*text*/, Error& /*error*/) { return true; }
  static bool on_uint64(std::uint64_t /*value*/, Text /*text*/, Error& error) {
    return on_null(error);
  }
  static bool on_double(double /*value*/, Text /*text*/, Error& error) { return on_null(error); }
  static bool on_bool(bool /*value*/, Error& error) { return on_null(error); }
  static bool on_null(Error& error) { return require_condition(false, error); }

 private:
  static bool require_condition(bool condition, Error& error) {
    if (!condition) error = boost::json::error::syntax;
    return condition;
  }

  std::string take_text(Text last_part) {
    on_string_part(last_part);
    return std::exchange(text_, {});
  }

  const std::function<void(std::string)>& on_record_;
  std::string text_;  // The parts of the current key or string.
  std::string key_;
  bool has_version_ = false;
  bool has_records_ = false;
};

[[noreturn]] void throw_read_error(const std::string& path) {
  throw InputError(fmt::format("cannot read {}: {}", path, std::generic_category().message(errno)));
}

}  // namespace

BackupWriter::BackupWriter(ByteSink write_bytes)
    : write_bytes_(std::move(write_bytes)),
      buffer_(fmt::format("{{\n\"neroli_backup\": {},\n\"records\": [", kBackupVersion)) {}

void BackupWriter::add_record(std::string_view record) {
  buffer_.append(std::exchange(has_record_, true) ? ",\n\"" : "\n\"").append(record).append("\"");
  if (buffer_.size() < kBackupBlockSize) return;
  write_bytes_(buffer_);
  buffer_.clear();
}

void BackupWriter::finish_backup() { write_bytes_(buffer_ + "\n]\n}\n"); }

BackupReader::BackupReader(std::string path)
    : path_(std::move(path)), file_(std::fopen(path_.c_str(), "rbe"), std::fclose) {
  if (!file_) throw_read_error(path_);
  if (std::fseek(file_.get(), 0, SEEK_SET) == 0) return;
  File copy(std::tmpfile(), std::fclose);
  check_system_call(copy ? 0 : -1, "cannot create a temporary file");
  read_blocks([&](std::string_view block) {
    check_system_call(std::fwrite(block.data(), block.size(), 1, copy.get()) == 1 ? 0 : -1,
                      "cannot write a temporary file");
  });
  file_ = std::move(copy);
}

void BackupReader::read_blocks(const ByteSink& on_block) {
  std::string block(kBackupBlockSize, '\0');
  while (std::feof(file_.get()) == 0) {
    const std::size_t size = std::fread(block.data(), 1, block.size(), file_.get());
    if (std::ferror(file_.get()) != 0) throw_read_error(path_);
    if (size > 0) on_block({block.data(), size});
  }
}

void BackupReader::visit_records(const std::function<void(std::string)>& on_record) {
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0) throw_read_error(path_);
  boost::json::basic_parser<BackupHandler> parser({}, on_record);
  const auto parse_block = [&](bool has_more, std::string_view block) {
    boost::json::error_code error;
    if (parser.write_some(has_more, block.data(), block.size(), error) < block.size() || error) {
      throw InputError(
          fmt::format("{} is not a complete backup of version 1 to {} from `neroli export`", path_,
                      kBackupVersion));
    }
  };
  read_blocks(std::bind_front(parse_block, true));
  parse_block(false, "");
}

}  // namespace neroli::cli
