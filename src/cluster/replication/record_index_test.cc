#include "cluster/replication/record_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <tuple>

namespace neroli {
namespace {

std::vector<JobId> list_all_pages(const RecordIndex& index, const JobQuery& query,
                                  const std::map<JobId, StoredRecord>& records = {}) {
  std::vector<JobId> ids;
  for (PageQuery page{.query = query, .max_count = 97};;) {
    PageSelector selector(page);
    for (std::size_t position = 0; position < RecordIndex::kBucketCount;) {
      std::vector<JobId> unsorted_ids;
      position = index.scan_jobs(position, selector, unsorted_ids);
      for (const JobId& id : unsorted_ids) selector.add_job(view_record(records.at(id)));
    }
    const std::vector<ListKey>& keys = selector.sort_keys();
    if (keys.empty()) return ids;
    std::ranges::transform(keys, std::back_inserter(ids), &ListKey::id);
    page.previous_key = keys.back();
  }
}

StoredRecord create_random_record(std::mt19937& random) {
  const auto draw_integer = [&](unsigned bound) { return static_cast<int>(random() % bound); };
  StoredRecord record;
  std::ranges::generate(record.id, std::ref(random));
  record.version.state = static_cast<RecordState>(1 + draw_integer(4));
  record.submitted_at_us = draw_integer(100);
  record.summary = {std::to_string(draw_integer(500)), std::to_string(draw_integer(3)),
                    draw_integer(9), draw_integer(99)};
  return record;
}

TEST(RecordIndexTest, FreesTheNamesOfDeletedJobs) {
  constexpr std::size_t kJobCount = 20'000;
  constexpr std::size_t kNameSize = 128;
  std::mt19937 random(1);
  RecordIndex index;
  std::vector<StoredRecord> records(kJobCount);
  for (StoredRecord& record : records) {
    record = create_random_record(random);
    record.summary.name.resize(kNameSize, 'n');
    record.summary.owner = std::to_string(random());
    index.insert_record(record);
  }
  const std::size_t byte_count = index.get_byte_count();
  for (StoredRecord& record : records) {
    record.version.state = RecordState::kDeleted;
    record.summary.name = record.summary.tag = "";
    index.insert_record(record);
  }
  EXPECT_LT(index.get_byte_count(), byte_count - (kJobCount * kNameSize * 3 / 4));
  for (const StoredRecord& record : records)
    ASSERT_EQ(index.get_owner(record.id), record.summary.owner);
}

TEST(RecordIndexTest, PagesEqualTheSortedSelectionInEveryOrder) {
  std::mt19937 random(1);
  RecordIndex index;
  std::vector<StoredRecord> selected_records;
  for (int count = 0; count < 60'000; ++count) {
    StoredRecord earlier_record = create_random_record(random);
    const StoredRecord record = create_random_record(random);
    earlier_record.id = record.id;
    index.insert_record(earlier_record);
    index.insert_record(record);
    if (record.version.state == RecordState::kComplete && record.summary.tag == "1" &&
        record.summary.name.find('7') != std::string::npos) {
      selected_records.push_back(record);
    }
  }
  EXPECT_EQ(index.get_record_count(), 60'000);
  const auto check_order = [&](JobOrder order, const auto& get_value) {
    std::ranges::sort(selected_records, {}, [&](const StoredRecord& record) {
      return std::tuple(get_value(record), record.submitted_at_us, record.id);
    });
    std::vector<JobId> expected_ids;
    std::ranges::transform(selected_records, std::back_inserter(expected_ids), &StoredRecord::id);
    JobQuery query{"1", "7", 1U << static_cast<unsigned>(JobState::kComplete), order,
                   /*is_descending=*/false};
    EXPECT_EQ(list_all_pages(index, query), expected_ids);
    query.is_descending = true;
    std::ranges::reverse(expected_ids);
    EXPECT_EQ(list_all_pages(index, query), expected_ids);
  };
  check_order(JobOrder::kSubmittedAt, [](const auto& record) { return record.submitted_at_us; });
  check_order(JobOrder::kName, [](const auto& record) { return record.summary.name; });
  check_order(JobOrder::kOptimalMoves,
              [](const auto& record) { return record.summary.optimal_moves; });
  check_order(JobOrder::kReachablePositions,
              [](const auto& record) { return record.summary.reachable_positions; });
  check_order(JobOrder::kId, [](const auto& record) { return record.id; });
}

TEST(RecordIndexTest, KeepsAPrefixOfALongNameAndPassesItsJobToEveryNameFilter) {
  std::mt19937 random(1);
  RecordIndex index;
  constexpr std::size_t kJobCount = 20'000;
  for (std::size_t count = 0; count < kJobCount; ++count) {
    StoredRecord record = create_random_record(random);
    if (count % 100 != 0) record.summary.name = std::string(1000, 'n') + "suffix";
    index.insert_record(record);
  }
  EXPECT_LT(index.get_byte_count(), kJobCount * 250);
  EXPECT_EQ(list_all_pages(index, {.name_part = "suffix"}).size(), kJobCount / 100 * 99);
}

TEST(RecordIndexTest, SortsTruncatedNamesAmongWholeOnes) {
  std::mt19937 random(1);
  RecordIndex index(/*max_name_suffix_bytes=*/1000);
  std::map<JobId, StoredRecord> records;
  std::vector<JobId> expected_ids;
  for (int count = 0; count < 1000; ++count) {
    StoredRecord record = create_random_record(random);
    record.summary.name = std::string(126 + (count % 3), 'a' + (count % 4)) + record.summary.name;
    record.bytes.resize(2000);
    index.insert_record(record);
    expected_ids.push_back(record.id);
    records[record.id] = record;
  }
  std::ranges::sort(expected_ids, {}, [&](const JobId& id) {
    return std::tuple(records[id].summary.name, records[id].submitted_at_us, id);
  });
  EXPECT_EQ(list_all_pages(index, {.order = JobOrder::kName, .is_descending = false}, records),
            expected_ids);
  std::ranges::reverse(expected_ids);
  EXPECT_EQ(list_all_pages(index, {.order = JobOrder::kName}, records), expected_ids);
}

TEST(RecordIndexTest, KeepsWholeNamesWithinItsLimit) {
  std::mt19937 random(1);
  RecordIndex index(/*max_name_suffix_bytes=*/7000);
  for (int count = 0; count < 100; ++count) {
    StoredRecord record = create_random_record(random);
    record.summary.name = std::string(228, 'n');
    index.insert_record(record);
    index.insert_record(record);
  }
  EXPECT_EQ(list_all_pages(index, {.name_part = "absent"}).size(), 30);
}

}  // namespace
}  // namespace neroli
