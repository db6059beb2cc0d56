#pragma once

#include <cstddef>
#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "storage/file_descriptor.h"

// A backup is one JSON object: {"neroli_backup": 3, "records": [RECORD, ...]}. Neither class holds
// more than a few records in memory.
namespace neroli::cli {

class BackupWriter {
 public:
  explicit BackupWriter(ByteSink write_bytes);
  // Precondition: `record` is from GET /v1/records, and so needs no escaping.
  void add_record(std::string_view record);
  // Until this call, the output is not valid JSON.
  void finish_backup();

 private:
  ByteSink write_bytes_;
  std::string buffer_;
  bool has_record_ = false;
};

class BackupReader {
 public:
  // Copies a pipe to a temporary file. Throws InputError if `path` cannot be read.
  explicit BackupReader(std::string path);
  // Reads the file from its start. Throws InputError, possibly after the last record, unless it is
  // a complete backup.
  void visit_records(const std::function<void(std::string)>& on_record);

 private:
  using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  void read_blocks(const ByteSink& on_block);

  std::string path_;
  File file_;
};

}  // namespace neroli::cli
