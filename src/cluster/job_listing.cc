#include "cluster/job_listing.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "cluster/scheduling/admission.h"
#include "jobs/tombstone.h"

namespace neroli {
namespace {

// As many keys without a name as have the size of a page of keys with one.
constexpr std::size_t kSnapshotKeysPerRound = 3 * kMaxPageSize;

std::vector<JobId> list_key_ids(const std::vector<ListKey>& keys) {
  std::vector<JobId> ids(keys.size());
  std::ranges::transform(keys, ids.begin(), &ListKey::id);
  return ids;
}

std::string format_next_cursor(const JobQuery& query, const std::optional<ListKey>& key) {
  if (!key) return "";
  return format_cursor(
      {*key, query.snapshot ? std::optional(query.snapshot->digest) : std::nullopt});
}

// A node's stale record can have supplied a key, so the committed `records` are selected again.
// Returns those that are on the page and not after `last_key`, in order.
std::pair<std::vector<ListKey>, std::vector<Record>> select_records(
    const PageQuery& page, const std::optional<ListKey>& last_key,
    const std::vector<Record>& records) {
  PageSelector selector(page);
  const PageSelector next_page({page.query, last_key});
  std::map<JobId, Record> records_by_id;
  for (const Record& record : records) {
    if (!record || (last_key && !next_page.precedes_page(view_record(*record)))) continue;
    selector.add_job(view_record(*record));
    records_by_id[record->id] = record;
  }
  std::vector<ListKey> keys = selector.sort_keys();
  std::vector<Record> selected_records(keys.size());
  std::ranges::transform(keys, selected_records.begin(),
                         [&](const ListKey& key) { return records_by_id.at(key.id); });
  return {std::move(keys), std::move(selected_records)};
}

}  // namespace

// A long solution takes about 6 times its stored size in a Job, and 3.5 times as JSON, and both
// have spare capacity. One job at a time is also a parsed record. Most of that is a constant per
// move and per label in `with`. A byte of a label takes only four: in the record, in the Job, and
// twice as JSON.
ReplyPart JobListing::select_reply_part(std::span<const JobId> ids, std::size_t max_bytes) const {
  constexpr std::size_t kFixedBytes = 2048;
  constexpr std::size_t kParsedBytesPerStoredByte = 10;
  constexpr std::size_t kPuzzleCopyCount = 4;
  constexpr std::size_t kMaxStatisticsBytes = std::size_t{64} << 10;
  const RecordIndex& index = context_.replica.get_index();
  ReplyPart part;
  std::size_t parsed_bytes = 0;
  for (const JobId& id : ids) {
    std::size_t puzzle_bytes = index.get_puzzle_size(id);
    std::size_t other_bytes = index.get_record_size(id) - puzzle_bytes;
    JobId result_id = id;
    if (!is_final_state(index.get_version(id).state)) {
      const JobId solution_id = compute_solution_record_id(id);
      // Its copy of the puzzle is read, but not decoded.
      puzzle_bytes += index.get_puzzle_size(solution_id) / 2;
      other_bytes += index.get_record_size(solution_id) - index.get_puzzle_size(solution_id);
      result_id = solution_id;
    }
    if (const std::size_t move_count = index.get_move_count(result_id); move_count > 0) {
      other_bytes = std::min(other_bytes, (other_bytes / 6) + (6 * move_count) +
                                              (3 * index.get_companion_count(result_id)) +
                                              kMaxStatisticsBytes);
    }
    const std::size_t new_parsed_bytes =
        std::max(parsed_bytes, other_bytes * kParsedBytesPerStoredByte);
    const std::size_t job_bytes = kFixedBytes + (puzzle_bytes * kPuzzleCopyCount) +
                                  (other_bytes * 16) + new_parsed_bytes - parsed_bytes;
    if (part.job_count > 0 && part.byte_count + job_bytes > max_bytes) break;
    parsed_bytes = new_parsed_bytes;
    part = {part.job_count + 1, part.byte_count + job_bytes, part.puzzle_bytes + puzzle_bytes};
  }
  return part;
}

void JobListing::resolve_job_id(const std::string& owner, const std::string& prefix,
                                const ServiceCallback<std::string>& callback) {
  constexpr std::size_t kIdLength = 2 * sizeof(JobId);
  const std::optional<JobId> lowest_id = parse_job_id(fmt::format("{:0<{}}", prefix, kIdLength));
  if (!lowest_id || prefix.empty() || prefix.size() == kIdLength) return callback(prefix);
  // A page excludes its previous key, so that is the ID before the lowest one.
  ListKey previous_key{.id = *lowest_id};
  auto byte = previous_key.id.rbegin();
  while (*lowest_id != JobId{} && (*byte)-- == 0) ++byte;
  replicator_.list_keys(
      {JobQuery{.order = JobOrder::kId,
                .is_descending = false,
                .owner = owner,
                .includes_deleted = true},
       previous_key,
       /*max_count=*/2},
      [this, prefix = fold_case(prefix), callback](const std::optional<ListedKeys>& listed) {
        if (!listed) return callback(create_unavailable_error(context_));
        std::vector<std::string> ids;
        for (const ListKey& key : listed->keys) {
          if (std::string id = format_job_id(key.id); id.starts_with(prefix))
            ids.push_back(std::move(id));
        }
        if (ids.size() == 1) return callback(ids.front());
        if (ids.empty())
          return callback(ServiceError{ServiceErrorCode::kNotFound, "no job has this ID"});
        callback(ServiceError{ServiceErrorCode::kInvalidArgument,
                              fmt::format("the ID prefix {} is ambiguous: it matches {} and {}",
                                          prefix, ids[0], ids[1])});
      });
}

// A node omits a job whose uncommitted record has a higher state than the query selects. If the
// other nodes of the majority lack the committed record, only a list of all states has its key.
void JobListing::list_page_keys(const PageQuery& page,
                                const std::function<void(std::optional<ListedKeys>)>& callback,
                                std::size_t max_attempt_count) {
  auto incomplete_states = page.query.states;
  incomplete_states.reset(static_cast<std::size_t>(JobState::kComplete));
  if (incomplete_states.none()) return replicator_.list_keys(page, callback);
  replicator_.list_keys(page, [=, this](std::optional<ListedKeys> listed) {
    if (!listed || listed->has_equal_job_ids) return callback(std::move(listed));
    if (max_attempt_count > 1) return list_page_keys(page, callback, max_attempt_count - 1);
    PageQuery unfiltered_page = page;
    unfiltered_page.query.states.reset();
    replicator_.list_keys(unfiltered_page, callback);
  });
}

void JobListing::read_page(PageQuery page, std::size_t max_bytes,
                           const ServiceCallback<Page>& callback) {
  const std::size_t page_size = page.max_count++;  // A further key shows that there is a next page.
  list_page_keys(page, [=, this](const std::optional<ListedKeys>& listed) {
    if (!listed) return callback(create_unavailable_error(context_));
    const std::vector<ListKey>& keys = listed->keys;
    std::vector<JobId> ids = list_key_ids(keys);
    ids.resize(std::min(page_size, select_reply_part(ids, max_bytes).job_count));
    const std::optional<ListKey> last_key =
        ids.size() < keys.size() ? std::optional(keys[ids.size() - 1]) : std::nullopt;
    // Nodes with different records of one job supply different keys.
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    const auto select_page = [=, this](const std::optional<std::vector<Record>>& records) {
      if (!records) return callback(create_unavailable_error(context_));
      auto [selected_keys, selected_records] = select_records(page, last_key, *records);
      selected_records.insert(selected_records.end(), records->begin() + std::ssize(ids),
                              records->end());
      callback(Page{std::move(selected_keys), std::move(selected_records), last_key});
    };
    // This node can have missed the deletion of a job whose result it knows to be committed.
    reader_.read_records(ids, /*needs_round=*/true, select_page);
  });
}

std::optional<ListCursor> JobListing::continue_page(
    const std::string& text, PageQuery& page, const std::function<void(ServiceError)>& callback) {
  if (text.empty()) return ListCursor{};
  std::optional<ListCursor> cursor = parse_cursor(text);
  if (cursor && (!cursor->snapshot_digest || page.query.is_sorted_by_result())) {
    page.previous_key = cursor->key;
    return cursor;
  }
  context_.timers.run_after({}, [callback] {
    callback({ServiceErrorCode::kInvalidArgument, "cursor is not the next_cursor of a page"});
  });
  return std::nullopt;
}

void JobListing::list_jobs(JobQuery query, const std::string& cursor, std::size_t page_size,
                           std::size_t max_bytes, const ServiceCallback<JobPage>& callback) {
  PageQuery page{.query = std::move(query),
                 .max_count = std::clamp<std::size_t>(page_size, 1, kMaxPageSize)};
  if (const std::optional<ListCursor> start = continue_page(cursor, page, callback))
    list_page(page, start->snapshot_digest, max_bytes, callback);
}

void JobListing::list_page(const PageQuery& page, std::optional<std::uint64_t> snapshot_digest,
                           std::size_t max_bytes, const ServiceCallback<JobPage>& callback) {
  const JobQuery& query = page.query;
  const bool can_jobs_move = query.is_sorted_by_result() && query.states.count() != 1 &&
                             query.includes_state(JobState::kComplete);
  if (!can_jobs_move || (page.previous_key && !snapshot_digest))
    return find_jobs(page, page.max_count, max_bytes, callback);
  const auto find_page = [=, this](ListSnapshotPointer snapshot,
                                   const ServiceCallback<JobPage>& on_page) {
    PageQuery snapshot_page = page;
    snapshot_page.query.snapshot = std::move(snapshot);
    find_jobs(snapshot_page, page.max_count, max_bytes, on_page);
  };
  const auto use_new_snapshot = [=, this](bool is_lost, const ListSnapshotPointer& snapshot) {
    // A lost snapshot is equal to a new one unless a job has been submitted or has completed.
    if (snapshot_digest && snapshot_digest != snapshot->digest) {
      if (!is_lost) return callback(create_unavailable_error(context_));
      return callback(ServiceError{ServiceErrorCode::kInvalidArgument,
                                   "cursor has expired; read the list again from its first page"});
    }
    find_page(snapshot, forward_errors<JobPage>(callback, [=, this](JobPage result) {
                if (result.next_cursor.empty()) return callback(std::move(result));
                snapshots_.store_snapshot(
                    snapshot, [callback, shared = std::make_shared<JobPage>(std::move(result))] {
                      callback(std::move(*shared));
                    });
              }));
  };
  const auto use_snapshot = [=, this](ListSnapshotPointer snapshot, bool is_lost) {
    // An owner's snapshots have a prefix of their own, so that a forged cursor cannot tell whether
    // another client has listed a job.
    const auto id_prefixes = std::make_shared<std::vector<std::uint64_t>>();
    if (!page.query.owner.empty()) id_prefixes->push_back(compute_record_digest(page.query.owner));
    if (snapshot && std::ranges::includes(snapshot->id_prefixes, *id_prefixes))
      return find_page(std::move(snapshot), callback);
    is_lost = is_lost || snapshot;
    collect_snapshot(
        page.query, std::nullopt, id_prefixes, max_bytes,
        forward_errors<ListSnapshotPointer>(callback, std::bind_front(use_new_snapshot, is_lost)));
  };
  snapshot_digest ? snapshots_.fetch_snapshot(*snapshot_digest, use_snapshot)
                  : use_snapshot(nullptr, /*is_lost=*/false);
}

void JobListing::collect_snapshot(const JobQuery& query, std::optional<ListKey> previous_key,
                                  const std::shared_ptr<std::vector<std::uint64_t>>& id_prefixes,
                                  std::size_t max_bytes,
                                  const ServiceCallback<ListSnapshotPointer>& callback) {
  const PageQuery page{{.tag = query.tag,
                        .name_part = query.name_part,
                        .order = JobOrder::kId,
                        .is_descending = false,
                        .min_submitted_at_us = query.min_submitted_at_us,
                        .max_submitted_at_us = query.max_submitted_at_us,
                        .owner = query.owner},
                       std::move(previous_key),
                       kSnapshotKeysPerRound};
  const auto add_incomplete_jobs = [=, this](std::vector<ListKey> keys,
                                             const std::optional<ListedKeys>& complete) {
    if (!complete) return callback(create_unavailable_error(context_));
    // A result that only some nodes hold need not be committed, so disputed jobs are read.
    std::vector<JobId> read_ids(complete->disputed_ids.begin(), complete->disputed_ids.end());
    read_ids.resize(select_reply_part(read_ids, max_bytes).job_count);
    std::set<JobId> truncation_ids;  // This call covers the jobs up to the lowest of these.
    if (keys.size() == kSnapshotKeysPerRound) truncation_ids.insert(keys.back().id);
    if (complete->keys.size() == kSnapshotKeysPerRound)
      truncation_ids.insert(complete->keys.back().id);
    if (read_ids.size() < complete->disputed_ids.size()) truncation_ids.insert(read_ids.back());
    std::erase_if(keys, [&](const ListKey& key) {
      return (!truncation_ids.empty() && key.id > *truncation_ids.begin()) ||
             (std::ranges::binary_search(complete->keys, key.id, {}, &ListKey::id) &&
              !complete->disputed_ids.contains(key.id));
    });
    replicator_.read_records(read_ids, [=, this, keys = std::move(keys)](const auto& records) {
      if (!records) return callback(create_unavailable_error(context_));
      std::set<JobId> complete_ids;
      for (const Record& record : *records) {
        if (get_version(record).state == RecordState::kComplete) complete_ids.insert(record->id);
      }
      for (const ListKey& key : keys) {
        if (!complete_ids.contains(key.id)) id_prefixes->push_back(get_snapshot_prefix(key.id));
      }
      if (truncation_ids.empty()) return callback(create_list_snapshot(std::move(*id_prefixes)));
      collect_snapshot(query, ListKey{.id = *truncation_ids.begin()}, id_prefixes, max_bytes,
                       callback);
    });
  };
  PageQuery complete_page = page;
  complete_page.query.states.set(static_cast<std::size_t>(JobState::kComplete));
  PageQuery incomplete_page = complete_page;
  incomplete_page.query.states.flip();
  replicator_.list_keys(incomplete_page, [=, this](std::optional<ListedKeys> incomplete) {
    if (!incomplete) return callback(create_unavailable_error(context_));
    if (incomplete->has_equal_job_ids) {
      return add_incomplete_jobs(std::move(incomplete->keys),
                                 ListedKeys{{}, std::move(incomplete->disputed_ids)});
    }
    // `incomplete` omits a job that some nodes lack while the others have an uncommitted result.
    replicator_.list_keys(page, [=, this](std::optional<ListedKeys> listed) {
      if (!listed) return callback(create_unavailable_error(context_));
      replicator_.list_keys(complete_page,
                            std::bind_front(add_incomplete_jobs, std::move(listed->keys)));
    });
  });
}

void JobListing::find_jobs(const PageQuery& page, std::size_t max_job_count, std::size_t max_bytes,
                           const ServiceCallback<JobPage>& callback, std::size_t max_page_count) {
  // Only its driver knows whether a job is queued or running.
  const auto filter_jobs = [=, this](const std::vector<ListKey>& keys,
                                     std::optional<ListKey> last_key, std::vector<Job> jobs) {
    std::vector<Job> selected_jobs;
    std::size_t index = 0;
    for (; index < jobs.size() && selected_jobs.size() < max_job_count; ++index) {
      if (page.query.includes_state(jobs[index].state))
        selected_jobs.push_back(std::move(jobs[index]));
    }
    if (index < jobs.size()) last_key = keys[index - 1];
    if (selected_jobs.empty() && last_key && max_page_count > 1) {
      return find_jobs({page.query, last_key, kMaxPageSize}, max_job_count, max_bytes, callback,
                       max_page_count - 1);
    }
    callback(JobPage{std::move(selected_jobs), format_next_cursor(page.query, last_key)});
  };
  read_page(page, max_bytes,
            forward_errors<Page>(callback, [this, filter_jobs](const Page& result) {
              reader_.add_progress(convert_to_jobs(result.records),
                                   std::bind_front(filter_jobs, result.keys, result.last_key));
            }));
}

void JobListing::export_records(const std::string& owner, const std::string& cursor,
                                std::size_t max_bytes,
                                const ServiceCallback<RecordPage>& callback) {
  PageQuery page{.query = {.order = JobOrder::kId, .includes_deleted = true},
                 .max_count = kMaxPageSize};
  page.query.owner = owner;
  if (!continue_page(cursor, page, callback)) return;
  // A solution record is read with its job. In the order of its own ID, an export could pass it
  // before it is written, and then find the job failed.
  const auto export_page = [callback](const Page& result) {
    RecordPage exported{{}, format_next_cursor({}, result.last_key)};
    std::set<JobId> solution_ids;
    for (const Record& record : result.records) {
      // A job can outrank the tombstones of an earlier claim_version, and keep that of its
      // solution.
      if (!record || (record->summary.is_solution_record &&
                      (!solution_ids.contains(record->id) || is_tombstone(record)))) {
        continue;
      }
      if (!is_final_state(record->version.state))
        solution_ids.insert(compute_solution_record_id(record->id));
      exported.records.push_back(format_exported_record(*reset_provenance(record)));
    }
    callback(std::move(exported));
  };
  read_page(page, max_bytes, forward_errors<Page>(callback, export_page));
}

}  // namespace neroli
