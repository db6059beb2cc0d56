#include "search/labels/label_representation.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/stop_scope.h"
#include "search/labels/candidate_writer.h"
#include "search/labels/depth_counter.h"
#include "search/labels/label_stepper.h"
#include "search/labels/label_table.h"
#include "search/labels/record_queries.h"

namespace neroli::labels {
namespace {

MemoryReservation reserve_layout_memory(const LabelLayout& layout,
                                        const MemoryAccountant& accountant) {
  constexpr std::size_t kBytesPerPlacement = 32;
  constexpr std::size_t kBytesPerCar = 8;
  std::size_t byte_count = 0;
  for (const Lane& row : layout.rows) {
    byte_count += row.get_placement_count() * row.get_cars().size() * 2 * sizeof(RowStep);
  }
  for (const auto* lanes : {&layout.rows, &layout.columns}) {
    for (const Lane& lane : *lanes) {
      byte_count += lane.get_placement_count() *
                    (kBytesPerPlacement + (lane.get_cars().size() * kBytesPerCar));
    }
  }
  MemoryReservation memory;
  resize_table_memory(accountant, memory, byte_count);
  return memory;
}

template <typename Label>
class LabelRepresentation final : public Representation {
 public:
  LabelRepresentation(LabelLayout layout, std::shared_ptr<const PositionSpace> space,
                      const MemoryAccountant& accountant)
      : layout_(std::move(layout)),
        layout_memory_(reserve_layout_memory(layout_, accountant)),
        space_(std::move(space)),
        row_moves_(build_row_moves(layout_)),
        automata_(std::make_unique<AutomatonSource>(layout_, accountant)),
        context_{*space_, row_moves_, *automata_, accountant} {}

  [[nodiscard]] std::unique_ptr<DepthStepper> create_stepper(
      std::size_t scratch_byte_limit) const override {
    return create_label_stepper<Label>(context_, scratch_byte_limit);
  }

  [[nodiscard]] std::vector<OwnedRun> encode_keys(
      RunRole role, std::span<const KeyWord> keys,
      const PartitionMap& partition_map) const override {
    CHECK(role == kCandidateRole && keys.size() == space_->get_key_word_count(),
          "labels can only start a search, but role={} has {} words", static_cast<int>(role),
          keys.size());
    const std::shared_ptr<ColumnAutomaton> automaton = automata_->get_automaton();
    const PositionAddress address = locate_position(*automaton, split_key(keys));
    const LaneArray<CellMask> blocked_cells = layout_.list_blocked_cells(address.key);
    Buffer<Label> labels(1);
    labels[0].key = address.key;
    for (std::size_t column = 0; column < layout_.columns.size(); ++column) {
      const auto components = automaton->get_components(column, blocked_cells[column]);
      labels[0].states[column] = automaton->get_source_state(
          components[layout_.columns[column].get_key_field(address.key)], address.indices[column]);
    }
    std::vector<OwnedRun> runs;
    CandidateWriter<Label>(*automaton).write_labels(labels, partition_map, runs);
    return runs;
  }

  [[nodiscard]] std::vector<KeyWord> find_keys(std::span<const KeyWord> keys, std::uint64_t depth,
                                               const RunSource& source) const override {
    const std::vector<Query> queries = create_queries(keys);
    const auto select_queries = [&](PrefixInterval bounds) {
      return std::span(std::ranges::lower_bound(queries, bounds.first, {}, &Query::prefix),
                       std::ranges::upper_bound(queries, bounds.last, {}, &Query::prefix));
    };
    std::vector<KeyWord> found_keys;
    LabelTable<Label> table;
    const auto search_run = [&](const Run& run) {
      for (const Chunk& chunk : run.chunks) {
        const auto bucket_queries = select_queries({chunk.first_prefix, chunk.last_prefix});
        if (bucket_queries.empty()) continue;
        const auto automaton = load_table(get_chunk_slice(run, chunk).payload, table);
        for (const Query& query : bucket_queries) {
          StopScope::check_stop();
          if (!has_depth(*automaton, table, query.key, depth)) continue;
          found_keys.insert(found_keys.end(), query.key.begin(), query.key.end());
        }
      }
    };
    source([&](const PrefixInterval& bounds) { return !select_queries(bounds).empty(); },
           search_run);
    return found_keys;
  }

  void visit_goal_keys(const Run& run, std::uint64_t depth,
                       const KeyVisitor& visit) const override {
    visit_goal_terms(run, [&](const ColumnAutomaton& automaton, const Label& label, GoalMask term) {
      visit_goal_positions(
          automaton, label.key, label.get_view(depth), term,
          [&](const Position& position) { visit(space_->encode_position(position)); });
    });
  }

  // Records are disjoint, but the goals of one record's labels and terms can overlap.
  [[nodiscard]] std::uint64_t count_min_goals(const Run& run, std::uint64_t depth) const override {
    std::map<RecordKey, std::uint64_t> record_counts;
    visit_goal_terms(run, [&](const ColumnAutomaton& automaton, const Label& label, GoalMask term) {
      if (compute_goal_depth(automaton, label.get_view(depth), term) != 0) return;
      std::uint64_t& count = record_counts[label.key];
      count = std::max(count, count_nearest_positions(automaton, label.states.data(), term));
    });
    std::uint64_t total = 0;
    for (const auto& [key, count] : record_counts) total = add_counts(total, count);
    return total;
  }

  [[nodiscard]] Key find_smallest_key(const Run& run, std::uint64_t depth) const override {
    std::optional<Position> smallest;
    LabelTable<Label> table;
    std::vector<LabelView> views;
    for (const Chunk& chunk : run.chunks) {
      const auto automaton = load_table(get_chunk_slice(run, chunk).payload, table);
      views.resize(table.labels.size());
      for (const Label& label : table.labels) {
        const RecordLabels labels = table.remove_record(label.key, depth, views.data());
        if (labels.empty()) continue;
        if (auto position = find_smallest_position(*automaton, label.key, labels)) {
          update_minimum(smallest, std::move(*position));
        }
      }
    }
    return smallest ? space_->encode_position(*smallest) : Key();
  }

  [[nodiscard]] std::size_t get_growing_table_bytes() const override {
    return layout_memory_.get_byte_count() + automata_->get_byte_count();
  }

 private:
  struct Query {
    KeyWord prefix;
    std::span<const KeyWord> key;
  };

  [[nodiscard]] LanePlacements split_key(std::span<const KeyWord> key) const {
    return layout_.split_position(space_->decode_key(key));
  }

  [[nodiscard]] std::vector<Query> create_queries(std::span<const KeyWord> keys) const {
    std::vector<Query> queries;
    for (const std::size_t size = space_->get_key_word_count(); !keys.empty();
         keys = keys.subspan(size)) {
      queries.push_back(
          {layout_.compute_prefix(split_key(keys.first(size)).row_key), keys.first(size)});
    }
    std::ranges::sort(queries, {}, &Query::prefix);
    return queries;
  }

  // Calls visit(automaton, label, term) for each goal term that a label's record can satisfy.
  void visit_goal_terms(const Run& run, const auto& visit) const {
    LabelTable<Label> table;
    for (const Chunk& chunk : run.chunks) {
      const auto automaton = load_table(get_chunk_slice(run, chunk).payload, table);
      for (const Label& label : table.labels) {
        for (GoalMask goals = match_goals(*automaton, label); goals != 0; goals &= goals - 1) {
          StopScope::check_stop();
          visit(*automaton, label, goals & -goals);
        }
      }
    }
  }

  // Returns the automaton whose state IDs the table then has.
  std::shared_ptr<ColumnAutomaton> load_table(std::string_view payload,
                                              LabelTable<Label>& table) const {
    std::shared_ptr<ColumnAutomaton> automaton = automata_->get_automaton();
    table.labels.clear();
    LabelDecoder(*automaton).decode_labels(payload, table.labels);
    table.index_labels();
    return automaton;
  }

  [[nodiscard]] bool has_depth(ColumnAutomaton& automaton, const LabelTable<Label>& table,
                               std::span<const KeyWord> key, std::uint64_t depth) const {
    const PositionAddress address = locate_position(automaton, split_key(key));
    int min_depth = std::numeric_limits<int>::max();
    table.visit_record(address.key, [&](LabelIndex index) {
      min_depth = std::min(min_depth,
                           evaluate_label(automaton, table.labels[index].get_view(depth), address));
    });
    return min_depth == 0;
  }

  LabelLayout layout_;
  MemoryReservation layout_memory_;
  std::shared_ptr<const PositionSpace> space_;
  RowMoves row_moves_;
  std::unique_ptr<AutomatonSource> automata_;
  LabelContext context_;
};

template <typename Label>
bool fits_format(const LabelLayout& layout) {
  return layout.columns.size() <= Label::kMaxColumnCount &&
         layout.key_bit_count <= static_cast<int>(8 * sizeof(typename Label::Key));
}

}  // namespace

std::shared_ptr<const Representation> create_label_representation(
    const Puzzle& puzzle, std::uint32_t parameters, std::shared_ptr<const PositionSpace> space,
    const MemoryAccountant& accountant) {
  LabelLayout layout(puzzle, LabelParameters::decode_bits(parameters));
  const auto create_format = [&]<typename Label>(Label) -> std::shared_ptr<const Representation> {
    return std::make_shared<LabelRepresentation<Label>>(std::move(layout), std::move(space),
                                                        accountant);
  };
  if (fits_format<NarrowLabel>(layout)) return create_format(NarrowLabel());
  if (fits_format<MediumLabel>(layout)) return create_format(MediumLabel());
  return create_format(WideLabel());
}

}  // namespace neroli::labels
