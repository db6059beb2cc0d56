#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/job_reader.h"
#include "cluster/list_snapshots.h"
#include "jobs/job_service.h"

namespace neroli {

// The methods of JobService that page through the records of a majority.
class JobListing {
 public:
  JobListing(RecordContext context, Replicator& replicator, JobReader& reader)
      : context_(context), replicator_(replicator), reader_(reader) {}

  [[nodiscard]] ReplyPart select_reply_part(std::span<const JobId> ids,
                                            std::size_t max_bytes) const;
  // An empty `owner` selects all jobs.
  void resolve_job_id(const std::string& owner, const std::string& prefix,
                      const ServiceCallback<std::string>& callback);
  void list_jobs(JobQuery query, const std::string& cursor, std::size_t page_size,
                 std::size_t max_bytes, const ServiceCallback<JobPage>& callback);
  void export_records(const std::string& owner, const std::string& cursor, std::size_t max_bytes,
                      const ServiceCallback<RecordPage>& callback);

 private:
  struct Page {
    std::vector<ListKey> keys;
    std::vector<Record> records;      // One per key, followed by solution records or nulls.
    std::optional<ListKey> last_key;  // Where the next page starts; absent on the last page.
  };

  // Applies `text` to `page`, and returns it as a cursor. Returns std::nullopt, and passes an error
  // to `callback`, if it is malformed.
  std::optional<ListCursor> continue_page(const std::string& text, PageQuery& page,
                                          const std::function<void(ServiceError)>& callback);
  // `snapshot_digest` is that of the cursor.
  void list_page(const PageQuery& page, std::optional<std::uint64_t> snapshot_digest,
                 std::size_t max_bytes, const ServiceCallback<JobPage>& callback);
  // Passes a snapshot of `id_prefixes` and the jobs after `previous_key` that have the tag and the
  // name of `query`.
  void collect_snapshot(const JobQuery& query, std::optional<ListKey> previous_key,
                        const std::shared_ptr<std::vector<std::uint64_t>>& id_prefixes,
                        std::size_t max_bytes,
                        const ServiceCallback<ListSnapshotPointer>& callback);
  // Passes the keys of `page`, or of the page without its states if nodes differ in every attempt.
  void list_page_keys(const PageQuery& page,
                      const std::function<void(std::optional<ListedKeys>)>& callback,
                      std::size_t max_attempt_count = 4);
  void read_page(PageQuery page, std::size_t max_bytes, const ServiceCallback<Page>& callback);
  // Returns the first `max_job_count` jobs that have a state of the query, from as many pages as it
  // takes to find one. After `max_page_count` pages without one, it returns only their cursor.
  void find_jobs(const PageQuery& page, std::size_t max_job_count, std::size_t max_bytes,
                 const ServiceCallback<JobPage>& callback, std::size_t max_page_count = 20);

  RecordContext context_;
  Replicator& replicator_;
  JobReader& reader_;
  ListSnapshots snapshots_{context_};
};

}  // namespace neroli
