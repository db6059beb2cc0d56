// A backup is one JSON object: {"neroli_backup": 1, "records": [RECORD, ...]}. A truncated file is
// not valid JSON, so it is never imported in part.

#include <fmt/core.h>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr const char* kVersionKey = "neroli_backup";
constexpr int kBackupVersion = 1;

}  // namespace

ExitStatus run_export(const Options& options) {
  Json records = Json::array();
  connect_to_cluster(options).export_records([&](const Json& record) {
    records.push_back(record);
    return true;
  });
  const std::size_t record_count = records.size();
  const std::string text =
      Json{{kVersionKey, kBackupVersion}, {"records", std::move(records)}}.dump(0) + "\n";
  if (options.path.empty()) {
    fmt::print("{}", text);
  } else {
    replace_file(options.path, text);
  }
  fmt::print(stderr, "Exported {} jobs.\n", record_count);
  return ExitStatus::kSuccess;
}

ExitStatus run_import(const Options& options) {
  const Json backup = Json::parse(read_file(options.path), nullptr, /*allow_exceptions=*/false);
  if (!backup.contains(kVersionKey) || backup.at(kVersionKey) != kBackupVersion ||
      !backup.contains("records") || !backup.at("records").is_array() ||
      !std::ranges::all_of(backup.at("records"), &Json::is_string)) {
    throw InputError(fmt::format("{} is not a complete version {} backup from `neroli export`",
                                 options.path, kBackupVersion));
  }
  const auto& records = backup.at("records").get_ref<const Json::array_t&>();
  connect_to_cluster(options).import_records(records);
  fmt::print(stderr, "Imported {} jobs.\n", records.size());
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
