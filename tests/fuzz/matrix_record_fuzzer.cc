// Unpacks arbitrary bytes as a matrix record, and gives them to a step in each of its input roles.
// The same bytes, read as headers and words, must also survive a round trip, and are then stepped.
// The first byte selects the band, and the second the instruction set.

#define HWY_WANT_AVX3_DL

#include <hwy/targets.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/errors.h"
#include "puzzle/formats/native_format.h"
#include "search/matrices/matrix_representation.h"
#include "search/matrices/record_codec.h"

namespace neroli {
namespace {

// Its tables are shaped by the instruction set, so each set has its own representation.
std::shared_ptr<const Representation> create_tray_representation() {
  const Puzzle puzzle = parse_toml_puzzle(
                            "metric = 'piece'\ndistinct = true\n"
                            "start = ['AB...', 'CD...', '.....']\n"
                            "goal = ['....A', '.....', '.....']")
                            .puzzle;
  return create_matrix_representation(
      std::make_shared<const MatrixPlan>(
          puzzle, 0, MatrixPlanLimits{.node_count = 100'000, .move_count = 100'000}),
      create_position_space(puzzle), MemoryAccountant(1 << 30));
}

void step_payload(const Representation& representation, KeyWord band, std::string_view payload) {
  // Products for the second owner are pruned, and written as gaps.
  const PartitionMap partition_map{{0, band + 1}, {0, 1}};
  Run run;
  run.append_chunk({band, band}, payload, {1, 0});
  for (const RunRole role : {kPreviousRole, kCandidateRole}) {
    StepInput input{.intervals = {PrefixInterval{}},
                    .partition_map = &partition_map,
                    .find_smallest_goal = role == kCandidateRole,
                    .collect_goals = true};
    input.slices[role] = {{run.chunks, run.payload}};
    if (payload.size() % 2 == 0) input.slices[kOlderRole] = input.slices[role];
    try {
      representation.create_stepper(2 << 20)->run_step(input);
    } catch (const CorruptDataError&) {
      continue;
    }
  }
}

// Returns the payload of the headers in `bytes`, each followed by its words, or an empty one.
std::string check_round_trip(std::string_view bytes, MatrixIndex matrix) {
  std::vector<std::uint32_t> headers((bytes.size() / 4) + kPanelWordCount);
  std::vector<std::uint32_t> words(headers.size());
  const PanelOutput first{headers.data(), words.data()};
  PanelOutput end = first;
  while (bytes.size() >= 4) {
    const std::uint32_t header = load_unaligned<std::uint32_t>(bytes.data()) | 1;
    const std::size_t word_count = std::popcount(header % kHeaderUnit);
    if (bytes.size() < 4 * (1 + word_count)) break;
    *end.header++ = header;
    for (std::size_t word = 1; word <= word_count; ++word)
      *end.word++ = load_unaligned<std::uint32_t>(&bytes[4 * word]);
    bytes.remove_prefix(4 * (1 + word_count));
  }
  const PanelRecord record = end.get_record(first);
  if (record.headers.empty()) return {};
  WordArray payload_buffer;
  std::string payload(pack_record(matrix, record, payload_buffer));
  RecordBuffer copy_buffer;
  const PanelRecord copy = unpack_record(payload, copy_buffer);
  CHECK(std::ranges::equal(record.headers, copy.headers) &&
            std::ranges::equal(record.words, copy.words),
        "round trip changed a record of {} panels", record.headers.size());
  return payload;
}

void check_input(KeyWord band, std::size_t target_index, std::string_view bytes) {
  static const std::vector<std::int64_t> kTargets = hwy::SupportedAndGeneratedTargets();
  static std::vector<std::shared_ptr<const Representation>> representations(kTargets.size());
  target_index %= kTargets.size();
  hwy::SetSupportedTargetsForTest(kTargets[target_index]);
  auto& representation = representations[target_index];
  if (!representation) representation = create_tray_representation();
  step_payload(*representation, band, check_round_trip(bytes, bytes.size() % kMatricesPerBand));
  // Unlike a run's payload, the input has no spare capacity that would hide a read beyond it.
  try {
    RecordBuffer buffer;
    unpack_record(bytes, buffer);
  } catch (const CorruptDataError&) {
    return;
  }
  step_payload(*representation, band, bytes);
}

}  // namespace
}  // namespace neroli

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size >= 2)
    neroli::check_input(data[0], data[1], {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
}
