#include "search/labels/label_codec.h"

#include <gtest/gtest.h>

#include "puzzle/resolver.h"

namespace neroli::labels {
namespace {

class LabelCodecTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kColumn = 2;

  // Returns the state in which car B starts at `offset`.
  static StateId get_start_state(ColumnAutomaton& automaton, std::size_t offset) {
    return automaton.get_source_state(automaton.get_components(kColumn, 0)[0], offset);
  }

  std::string encode_label(std::size_t offset) {
    NarrowLabel label{};
    label.states[kColumn] = get_start_state(writer_automaton, offset);
    LabelEncoder encoder(writer_automaton);
    encoder.add_states(label.states);
    const PartitionMap partition_map;
    std::vector<OwnedRun> runs;
    RecordWriter writer(partition_map, runs);
    encoder.write_labels<NarrowLabel>(0, {&label, 1}, writer);
    writer.finish_runs();
    return runs.at(0).run.payload;
  }

  LabelLayout layout{
      resolve_puzzle({.kind = PuzzleKind::kParking, .start = "..B.\nAAB.\n....\n....\n"}).puzzle,
      {}};
  ColumnAutomaton writer_automaton{layout, MemoryAccountant()};
  ColumnAutomaton reader_automaton{layout, MemoryAccountant()};
  LabelDecoder decoder{reader_automaton};
  Buffer<NarrowLabel> labels;
};

TEST_F(LabelCodecTest, TranslatesTheStateIdsOfAnotherProcess) {
  // The reader numbers the same states in the opposite order.
  for (const std::size_t offset : {2, 1, 0}) get_start_state(reader_automaton, offset);
  for (const std::size_t offset : {0, 1, 2, 0}) {
    decoder.decode_labels(encode_label(offset), labels);
    EXPECT_EQ(labels.back().states[kColumn], get_start_state(reader_automaton, offset));
  }
}

TEST_F(LabelCodecTest, RejectsEveryTruncation) {
  const std::string payload = encode_label(0);
  for (std::size_t size = 0; size < payload.size(); ++size) {
    EXPECT_THROW(decoder.decode_labels(payload.substr(0, size), labels), CorruptDataError)
        << "size=" << size;
  }
}

TEST_F(LabelCodecTest, FailsIfTheTablesExceedTheirShareOfTheMemory) {
  EXPECT_THROW(ColumnAutomaton(layout, MemoryAccountant(1024)), RepresentationError);
}

}  // namespace
}  // namespace neroli::labels
