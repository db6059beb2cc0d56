#include "search/runs/run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "base/errors.h"
#include "search/keys/duplicate_filter.h"
#include "search/keys/key_array.h"
#include "search/keys/key_difference.h"
#include "search/keys/key_sorter.h"
#include "search/positions/run_merge.h"
#include "search/runs/run_writer.h"

namespace neroli {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Words = std::vector<KeyWord>;

constexpr std::array<std::size_t, 6> kKeyWordCounts = {1, 2, 3, 4, 16, 64};
constexpr std::array<std::size_t, 14> kKeyCounts = {1,   2,   7,   8,   9,   63,   128,
                                                    129, 255, 256, 257, 700, 2049, 5000};

// Returns keys with duplicates, clusters, gaps of every length, and the extreme values.
Words draw_keys(std::size_t key_count, std::size_t key_word_count, std::mt19937_64& random) {
  Words words(key_count * key_word_count);
  const std::uint64_t max_bit_count = 1 + (random() % 64);
  const KeyWord base = std::array<KeyWord, 3>{0, kMaxPrefix, random()}[random() % 3];
  for (std::size_t index = 0; index < words.size(); ++index) {
    const KeyWord noise = random() >> (63 - (random() % max_bit_count));
    words[index] =
        index >= key_word_count && random() % 3 == 0 ? words[index - key_word_count] : base ^ noise;
  }
  return words;
}

Words sort_with_standard_set(std::span<const KeyWord> words, std::size_t key_word_count) {
  std::set<Words> reversed_keys;
  for (; !words.empty(); words = words.subspan(key_word_count)) {
    reversed_keys.emplace(words.first(key_word_count).rbegin(), words.rend());
  }
  Words sorted_words;
  for (const Words& key : reversed_keys)
    sorted_words.insert(sorted_words.end(), key.rbegin(), key.rend());
  return sorted_words;
}

Words decode_run(const Run& run, std::size_t key_word_count) {
  Words words;
  decode_slice({run.chunks, run.payload}, key_word_count, words);
  return words;
}

std::string serialize_keys(const Words& words, std::size_t key_word_count) {
  std::string bytes;
  serialize_run(encode_run(words, key_word_count), bytes);
  return bytes;
}

// Runs each test on every Highway target that the CPU supports.
class KeyPropertyTest : public testing::TestWithParam<std::int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // Calls `check` with unsorted keys, the same keys sorted and distinct, and their word count.
  void for_each_key_array(const auto& check) {
    for (const std::size_t key_word_count : kKeyWordCounts) {
      for (const std::size_t key_count : kKeyCounts) {
        for (std::size_t round = 0; round < (key_word_count <= 2 ? 8 : 1); ++round) {
          SCOPED_TRACE(testing::Message() << "key_word_count=" << key_word_count
                                          << " key_count=" << key_count << " round=" << round);
          Words words = draw_keys(key_count, key_word_count, random);
          check(words, sort_with_standard_set(words, key_word_count), key_word_count);
        }
      }
    }
  }

  std::mt19937_64 random{1};
};

INSTANTIATE_TEST_SUITE_P(Targets, KeyPropertyTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

TEST_P(KeyPropertyTest, SortMatchesStandardSet) {
  for_each_key_array([](Words& words, const Words& sorted_words, std::size_t key_word_count) {
    EXPECT_TRUE(std::ranges::equal(sort_unique_keys(words, key_word_count), sorted_words));
  });
}

TEST_P(KeyPropertyTest, SortHandlesEveryNetworkShape) {
  for (std::size_t key_count = 0; key_count < 150'000; key_count += 1 + (key_count / 4)) {
    for (const KeyWord stride : {KeyWord{1}, KeyWord{1} << 30, kMaxPrefix / 150'000}) {
      Words expected_words(key_count);
      for (std::size_t index = 0; index < key_count; ++index)
        expected_words[index] = index * stride;
      Words words = expected_words;
      std::ranges::shuffle(words, random);
      ASSERT_TRUE(std::ranges::equal(sort_unique_keys(words, 1), expected_words))
          << "key_count=" << key_count << " stride=" << stride;
    }
  }
}

Words filter_keys(const Words& words, std::size_t key_word_count, std::size_t slot_count) {
  DuplicateFilter filter(key_word_count);
  filter.reset_keys(std::span(words).first(key_word_count), slot_count);
  KeyBuffer passed_keys;
  filter.filter_keys(words, passed_keys);
  return {passed_keys.get_words().begin(), passed_keys.get_words().end()};
}

TEST_P(KeyPropertyTest, FilterPassesEveryNewKeyWhateverItsSize) {
  for_each_key_array(
      [&](const Words& words, const Words& sorted_words, std::size_t key_word_count) {
        Words passed_words = filter_keys(words, key_word_count, 2 << (random() % 12));
        passed_words.insert(passed_words.end(), words.data(), words.data() + key_word_count);
        EXPECT_EQ(sort_with_standard_set(passed_words, key_word_count), sorted_words);
      });
}

TEST_P(KeyPropertyTest, FilterDoesNotDependOnTarget) {
  for_each_key_array([&](const Words& words, const Words&, std::size_t key_word_count) {
    hwy::SetSupportedTargetsForTest(0);
    const Words expected_words = filter_keys(words, key_word_count, 64);
    hwy::SetSupportedTargetsForTest(GetParam());
    EXPECT_EQ(filter_keys(words, key_word_count, 64), expected_words);
  });
}

TEST_P(KeyPropertyTest, FilterRemovesMostLoadedKeys) {
  for (const std::size_t key_word_count : kKeyWordCounts) {
    Words words(100 * key_word_count);
    std::ranges::generate(words, std::ref(random));
    DuplicateFilter filter(key_word_count);
    filter.reset_keys(Words(key_word_count), 4096);
    filter.load_keys(words);
    KeyBuffer passed_keys;
    filter.filter_keys(words, passed_keys);
    EXPECT_LT(passed_keys.get_size(), words.size() / 8) << "key_word_count=" << key_word_count;
  }
}

TEST_P(KeyPropertyTest, SubtractionMatchesStandardSet) {
  for_each_key_array([&](const Words&, const Words& sorted_words, std::size_t key_word_count) {
    // Array 0 is the minuend. Each array has its own density, which changes now and then.
    std::vector<Words> arrays(2 + (random() % 3));
    std::vector<std::uint64_t> periods(arrays.size(), 1);
    Words expected_words;
    for (auto key = sorted_words.begin(); key != sorted_words.end();) {
      const auto key_end = key + static_cast<std::ptrdiff_t>(key_word_count);
      bool is_expected = true;
      for (std::size_t index = 0; index < arrays.size(); ++index) {
        if (key == sorted_words.begin() || random() % 1000 == 0)
          periods[index] = 1 << (random() % 7);
        const bool is_member = random() % periods[index] == 0;
        if (is_member) arrays[index].insert(arrays[index].end(), key, key_end);
        is_expected = is_expected && is_member == (index == 0);
      }
      if (is_expected) expected_words.insert(expected_words.end(), key, key_end);
      key = key_end;
    }
    KeySegments segments(arrays.begin() + 1, arrays.end());
    std::erase_if(segments, [](const auto& segment) { return segment.empty(); });
    EXPECT_TRUE(std::ranges::equal(KeySubtractor(key_word_count).subtract_keys(arrays[0], segments),
                                   expected_words));
  });
}

TEST_P(KeyPropertyTest, RunSurvivesSerialization) {
  for_each_key_array([](const Words& words, const Words& sorted_words, std::size_t key_word_count) {
    const std::string bytes = serialize_keys(sorted_words, key_word_count) + "next";
    std::string_view input = bytes;
    const neroli::Run run = parse_run(input);
    EXPECT_EQ(input, "next");
    EXPECT_EQ(decode_run(run, key_word_count), sorted_words);
    KeyDigest expected_digest;
    for (std::size_t offset = 0; offset < sorted_words.size(); offset += key_word_count) {
      expected_digest += {1, hash_key(std::span(sorted_words).subspan(offset, key_word_count))};
    }
    EXPECT_EQ(run.digest, expected_digest);
    EXPECT_EQ(run.digest == compute_digest(words, key_word_count),
              words.size() == sorted_words.size());
  });
}

TEST_P(KeyPropertyTest, EncodingDoesNotDependOnTarget) {
  for_each_key_array([](const Words&, const Words& sorted_words, std::size_t key_word_count) {
    const std::string bytes = serialize_keys(sorted_words, key_word_count);
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_EQ(bytes, serialize_keys(sorted_words, key_word_count));
    hwy::SetSupportedTargetsForTest(GetParam());
  });
}

TEST_P(KeyPropertyTest, SplitGivesEachOwnerExactlyItsKeys) {
  for_each_key_array([&](const Words&, const Words& sorted_words, std::size_t key_word_count) {
    PartitionMap partition_map;
    std::map<std::uint32_t, Words> expected_parts;
    const std::uint64_t keys_per_range = 1 + (random() % 400);
    for (std::span keys = sorted_words; !keys.empty(); keys = keys.subspan(key_word_count)) {
      const Words key(keys.begin(), keys.begin() + key_word_count);
      const bool is_new_prefix =
          keys.data() != sorted_words.data() && *(keys.data() - 1) != key.back();
      if (is_new_prefix && random() % keys_per_range == 0) {
        partition_map.first_prefixes.push_back(key.back());
        partition_map.owners.push_back(random() % 4);
      }
      std::ranges::copy(key, std::back_inserter(expected_parts[partition_map.owners.back()]));
    }
    std::map<std::uint32_t, Words> parts;
    for (const auto& [owner, run] :
         split_run(encode_run(sorted_words, key_word_count), partition_map, key_word_count)) {
      EXPECT_TRUE(parts.emplace(owner, decode_run(run, key_word_count)).second);
      EXPECT_EQ(run.digest, compute_digest(parts[owner], key_word_count));
    }
    EXPECT_EQ(parts, expected_parts);
  });
}

TEST_P(KeyPropertyTest, MergeGivesEachOwnerItsDistinctKeysOfTheInterval) {
  for_each_key_array([&](const Words&, const Words& sorted_words, std::size_t key_word_count) {
    const std::size_t key_count = sorted_words.size() / key_word_count;
    const auto get_key = [&](std::size_t index) {
      return std::span(sorted_words).subspan(index * key_word_count, key_word_count);
    };
    const PrefixInterval interval{get_key(key_count / 8).back(), get_key(key_count * 7 / 8).back()};
    const KeyWord boundary = std::max<KeyWord>(1, get_key(key_count / 2).back());
    const PartitionMap partition_map{{0, boundary}, {0, 1}};
    // Input i has every (i + 1)-th key.
    std::array<Words, 3> inputs;
    std::map<std::uint32_t, Words> expected_parts;
    KeyDigest expected_digest;
    for (std::size_t index = 0; index < key_count; ++index) {
      const auto key = get_key(index);
      const bool is_inside = key.back() >= interval.first && key.back() <= interval.last;
      if (is_inside)
        std::ranges::copy(key, std::back_inserter(expected_parts[key.back() < boundary ? 0 : 1]));
      for (std::size_t input = 0; input < inputs.size(); ++input) {
        if (index % (input + 1) != 0) continue;
        std::ranges::copy(key, std::back_inserter(inputs[input]));
        if (is_inside) expected_digest += compute_digest(key, key_word_count);
      }
    }
    StepInput step;
    step.intervals = {interval};
    step.partition_map = &partition_map;
    std::array<neroli::Run, inputs.size()> runs;
    for (std::size_t input = 0; input < inputs.size(); ++input) {
      runs[input] = encode_run(inputs[input], key_word_count);
      step.slices[kCandidateRole].push_back({runs[input].chunks, runs[input].payload});
    }

    const MergedRuns merged = merge_candidates(step, key_word_count);
    std::map<std::uint32_t, Words> parts;
    for (const auto& [owner, run] : merged.runs) {
      decode_slice({run.chunks, run.payload}, key_word_count, parts[owner]);
    }
    EXPECT_EQ(parts, expected_parts);
    EXPECT_EQ(merged.input_digest, expected_digest);
  });
}

TEST_P(KeyPropertyTest, ChangedPayloadBitThrowsOrKeepsKeysOrChangesDigest) {
  for_each_key_array([&](const Words&, const Words& sorted_words, std::size_t key_word_count) {
    neroli::Run run = encode_run(sorted_words, key_word_count);
    if (run.payload.empty()) return;
    run.payload[random() % run.payload.size()] ^= static_cast<char>(1 << (random() % 8));
    try {
      const Words words = decode_run(run, key_word_count);
      EXPECT_EQ(compute_digest(words, key_word_count) == run.digest, words == sorted_words);
    } catch (const CorruptDataError& error) {
      EXPECT_THAT(error.what(), HasSubstr("payload_offset="));
    }
  });
}

Words create_squares(std::size_t count) {
  Words words;
  for (KeyWord index = 0; index < count; ++index) words.push_back(index * index);
  return words;
}

TEST(RunTest, DecodesSliceFromMiddleOfRun) {
  const Words words = create_squares(1000);
  const neroli::Run run = encode_run(words, 1);
  const auto chunks = std::span(run.chunks).subspan(1, 2);
  Words slice_words;
  decode_slice({chunks, std::string_view(run.payload).substr(chunks[0].payload_offset)}, 1,
               slice_words);
  EXPECT_EQ(slice_words, Words(words.begin() + 256, words.begin() + 768));
}

// The example of docs/run-format.md. Checkpoints depend on these bytes.
TEST(RunTest, HasDocumentedFormat) {
  const std::string bytes = serialize_keys({5, 6, 306, 308}, 1);
  EXPECT_THAT(std::vector<std::uint8_t>(bytes.begin(), bytes.end()),
              testing::ElementsAre(0x25, 0xA8, 0xBD, 0x72, 0xDF, 0x2D, 0x70, 0x45, 0x01, 0x05, 0xAF,
                                   0x02, 0x04, 0x06, 0x02, 0x01, 0x2C, 0x02, 0x00, 0x01));
}

TEST(RunTest, RejectsEveryTruncation) {
  const std::string bytes = serialize_keys(create_squares(600), 1);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    std::string_view input(bytes.data(), size);
    EXPECT_THROW(parse_run(input), CorruptDataError) << "size=" << size;
  }
}

TEST(RunTest, RejectsInvalidIndexEntries) {
  const auto parse_changed_run = [](const auto& change_run) {
    return [change_run] {
      neroli::Run run = encode_run(create_squares(600), 1);
      change_run(run.chunks);
      std::string bytes;
      serialize_run(run, bytes);
      std::string_view input = bytes;
      parse_run(input);
    };
  };
  EXPECT_THAT(parse_changed_run([](auto& chunks) { chunks.clear(); }),
              ThrowsMessage<CorruptDataError>(HasSubstr("chunk_count=0")));
  EXPECT_THAT(parse_changed_run([](auto& chunks) { chunks[1].key_count = 0; }),
              ThrowsMessage<CorruptDataError>(HasSubstr("key_count=0")));
  EXPECT_THAT(parse_changed_run([](auto& chunks) { chunks[1].first_prefix = 1; }),
              ThrowsMessage<CorruptDataError>(HasSubstr("prefix_gap=")));
  EXPECT_THAT(parse_changed_run([](auto& chunks) { chunks[1].last_prefix = 1; }),
              ThrowsMessage<CorruptDataError>(HasSubstr("prefix_span=")));
}

TEST(RunTest, RejectsSliceWithShortPayload) {
  neroli::Run run = encode_run(create_squares(600), 1);
  run.payload.pop_back();
  EXPECT_THAT([&] { decode_run(run, 1); },
              ThrowsMessage<CorruptDataError>(HasSubstr("outside the slice")));
}

TEST(RunTest, SplitOmitsRemovedKeys) {
  const Words words = create_squares(600);
  const Words removed_words{0, 2, words[300], words.back(), words.back() + 1};
  Words expected_words;
  std::ranges::set_difference(words, removed_words, std::back_inserter(expected_words));
  const std::vector<OwnedRun> parts = split_run(encode_run(words, 1), {}, 1, removed_words);
  ASSERT_EQ(parts.size(), 1);
  EXPECT_EQ(decode_run(parts[0].run, 1), expected_words);
  EXPECT_EQ(parts[0].run.digest, compute_digest(expected_words, 1));
  EXPECT_THAT(split_run(encode_run(words, 1), {}, 1, words), testing::IsEmpty());
}

TEST(RunTest, SplitRejectsWrongDigest) {
  neroli::Run run = encode_run(create_squares(600), 1);
  ++run.digest.checksum;
  EXPECT_THROW(split_run(run, {.first_prefixes = {0, 100}, .owners = {0, 1}}, 1), CorruptDataError);
}

TEST(RunTest, EndsChunksAtLargeGapsButKeepsEightKeys) {
  Words words;
  for (KeyWord index = 0; index < 40; ++index)
    words.push_back(index + (index < 20 ? 0 : index * 1000));
  neroli::Run run;
  append_chunks(words, 1, 500, run);
  std::vector<int> key_counts;
  for (const Chunk& chunk : run.chunks) key_counts.push_back(chunk.key_count);
  EXPECT_THAT(key_counts, testing::ElementsAre(20, 8, 8, 4));
  EXPECT_EQ(decode_run(run, 1), words);
}

TEST(RunTest, WriterBoundsRunsAndLeavesNoSpareCapacity) {
  const Words words = create_squares(100'000);
  const PartitionMap partition_map;
  std::vector<OwnedRun> runs;
  RunWriter writer(1, {.payload_size = 10'000}, partition_map, runs);
  for (std::size_t offset = 0; offset < words.size(); offset += 1000)
    writer.append_keys(std::span(words).subspan(offset, 1000));
  writer.finish_runs();
  Words decoded_words;
  for (const auto& [owner, run] : runs) {
    EXPECT_LT(run.chunks.back().payload_offset, 10'000);
    EXPECT_EQ(run.payload.capacity(), run.payload.size());
    EXPECT_EQ(run.chunks.capacity(), run.chunks.size());
    decode_slice({run.chunks, run.payload}, 1, decoded_words);
  }
  EXPECT_EQ(decoded_words, words);
}

}  // namespace
}  // namespace neroli
