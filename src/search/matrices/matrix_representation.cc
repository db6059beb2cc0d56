#include "search/matrices/matrix_representation.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <optional>
#include <utility>

#include "search/keys/key_sorter.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/matrix_record.h"
#include "search/matrices/matrix_stepper.h"

namespace neroli {

namespace {

struct LocatedKey {
  MatrixBit bit;
  std::uint32_t offset = 0;  // In the array of keys.
};

KeyWord get_matrix(const LocatedKey& key) { return key.bit.matrix; }

class MatrixRepresentation final : public Representation {
 public:
  MatrixRepresentation(std::shared_ptr<const MatrixPlan> plan,
                       std::shared_ptr<const PositionSpace> space,
                       const MemoryAccountant& accountant, FileSystem* file_system)
      : plan_(std::move(plan)),
        space_(std::move(space)),
        cache_(*plan_, accountant, file_system),
        accountant_(accountant) {}

  [[nodiscard]] std::unique_ptr<DepthStepper> create_stepper(
      std::size_t scratch_byte_limit) const override {
    return create_matrix_stepper(*plan_, cache_, *space_, accountant_, scratch_byte_limit);
  }

  [[nodiscard]] std::vector<OwnedRun> encode_keys(
      RunRole /*role*/, std::span<const KeyWord> keys,
      const PartitionMap& partition_map) const override {
    std::vector<OwnedRun> runs;
    RecordWriter writer(partition_map, runs);
    std::vector<std::uint32_t> addresses;
    RecordBuffer buffer;
    WordArray payload_buffer;
    std::vector<KeyWord> packed_bits;
    for (const auto [matrix, address] : find_key_bits(keys))
      packed_bits.push_back((KeyWord{matrix} << 32) + address);
    const std::span<const KeyWord> bits = sort_unique_keys(packed_bits, 1);
    for (auto bit = bits.begin(); bit != bits.end();) {
      const MatrixIndex matrix = *bit >> 32;
      for (addresses.clear(); bit != bits.end() && *bit >> 32 == matrix; ++bit)
        addresses.push_back(static_cast<std::uint32_t>(*bit));
      writer.append_record(
          matrix / kMatricesPerBand,
          pack_record(matrix, collect_addresses(addresses, buffer), payload_buffer));
    }
    writer.finish_runs();
    return runs;
  }

  void visit_keys(const Run& run, std::uint64_t stride, const KeyVisitor& visit) const override {
    RecordBuffer buffer;
    std::uint64_t index = 0;
    for (const Chunk& chunk : run.chunks) {
      const std::string_view payload = get_chunk_slice(run, chunk).payload;
      const MatrixIndex matrix = find_matrix(chunk, payload);
      unpack_record(payload, buffer).visit_words([&](std::uint32_t address, std::uint32_t word) {
        for (; word != 0; word &= word - 1) {
          if (index++ % stride == 0) visit(decode_bit({matrix, address + std::countr_zero(word)}));
        }
      });
    }
  }

  [[nodiscard]] std::vector<KeyWord> find_keys(std::span<const KeyWord> keys,
                                               std::uint64_t /*depth*/,
                                               const RunSource& source) const override {
    const std::vector<LocatedKey> located_keys = locate_keys(keys);
    const auto select_keys = [&](PrefixInterval bounds) {
      return std::span(std::ranges::lower_bound(located_keys, bounds.first, {}, get_matrix),
                       std::ranges::upper_bound(located_keys, bounds.last, {}, get_matrix));
    };
    std::vector<KeyWord> found_keys;
    RecordBuffer buffer;
    const auto search_run = [&](const Run& run) {
      for (const Chunk& chunk : run.chunks) {
        const std::string_view payload = get_chunk_slice(run, chunk).payload;
        const MatrixIndex matrix = find_matrix(chunk, payload);
        std::span<const LocatedKey> query = select_keys({matrix, matrix});
        if (query.empty()) continue;
        unpack_record(payload, buffer)
            .visit_words([&](std::uint32_t first_address, std::uint32_t word) {
              for (; !query.empty() && query[0].bit.address < first_address + 32;
                   query = query.subspan(1)) {
                const std::uint32_t address = query[0].bit.address;
                if (address < first_address || (word >> (address % 32) & 1) == 0) continue;
                std::ranges::copy(keys.subspan(query[0].offset, space_->get_key_word_count()),
                                  std::back_inserter(found_keys));
              }
            });
      }
    };
    source(
        [&](const PrefixInterval& bounds) {
          return !select_keys(
                      {bounds.first * kMatricesPerBand, ((bounds.last + 1) * kMatricesPerBand) - 1})
                      .empty();
        },
        search_run);
    return found_keys;
  }

  // Large blocks have more positions per line, so half of the load follows the areas. Ranges with
  // equal loads then need few changes when the search reaches its widest depths.
  [[nodiscard]] std::vector<std::uint32_t> list_table_loads() const override {
    constexpr double kLinesPerKey = 12;
    const double lines_per_word = plan_->estimate_size() / plan_->graph.count_words();
    std::vector<std::uint32_t> loads;
    loads.reserve(plan_->band_count);
    for (BandIndex band = 0; band < plan_->band_count; ++band) {
      const auto [rows, columns] = plan_->find_band(band).strips;
      const double row_count = rows.get_line_counts()[0] + rows.get_line_counts()[1];
      const double column_count = columns.get_line_counts()[0] + columns.get_line_counts()[1];
      const double size = MatrixPlan::kLinesPerBlock + row_count + column_count +
                          (row_count * column_count * lines_per_word);
      loads.push_back(static_cast<std::uint32_t>(size / 2 / kLinesPerKey));
    }
    return loads;
  }

  [[nodiscard]] bool has_complementary_halves() const override {
    return plan_->board.has_permutation_parity();
  }

  // Moves are reversible, so the targets of a band's products are also its sources.
  void visit_neighbors(std::span<const PrefixInterval> intervals,
                       const NeighborVisitor& visit) const override {
    for (const auto& [first, last] : intervals) {
      for (KeyWord band = first; band <= last && band < plan_->band_count; ++band) {
        if (const auto tables = cache_.peek_tables(band)) visit(band, tables->target_bands);
      }
    }
  }

  void visit_goal_keys(const Run& run, std::uint64_t depth,
                       const KeyVisitor& visit) const override {
    BandBuilder builder(*plan_, cache_.get_pool(), SIZE_MAX);
    RecordBuffer buffer;
    for (const Chunk& chunk : run.chunks) {
      const std::string_view payload = get_chunk_slice(run, chunk).payload;
      const auto tables = cache_.get_tables(chunk.first_prefix, depth, builder);
      const MatrixIndex matrix = find_matrix(chunk, payload);
      const TableOffset line_masks = tables->goal_masks[matrix % kMatricesPerBand];
      if (line_masks == 0) continue;
      unpack_record(payload, buffer).visit_words([&](std::uint32_t address, std::uint32_t word) {
        const auto [line, first_bit] = tables->layout.locate_stored_panel(address / kPanelBitCount);
        word &= tables->words[tables->words[line_masks + line] +
                              ((first_bit + (address % kPanelBitCount)) / 32)];
        for (; word != 0; word &= word - 1)
          visit(decode_bit({matrix, address + std::countr_zero(word)}));
      });
    }
  }

  [[nodiscard]] Key find_smallest_key(const Run& run, std::uint64_t /*depth*/) const override {
    std::optional<Position> smallest;
    RecordBuffer buffer;
    for (const Chunk& chunk : run.chunks) {
      const std::string_view payload = get_chunk_slice(run, chunk).payload;
      keep_smallest_position(*plan_, find_matrix(chunk, payload), unpack_record(payload, buffer),
                             smallest);
    }
    return smallest ? space_->encode_position(*smallest) : Key();
  }

 private:
  static MatrixIndex find_matrix(const Chunk& chunk, std::string_view payload) {
    return (chunk.first_prefix * kMatricesPerBand) + read_index_in_band(payload);
  }

  [[nodiscard]] Key decode_bit(MatrixBit bit) const {
    return space_->encode_position(plan_->decode_position(bit));
  }

  [[nodiscard]] std::vector<MatrixBit> find_key_bits(std::span<const KeyWord> keys) const {
    constexpr std::size_t kBatchSize = 32;
    const std::size_t word_count = space_->get_key_word_count();
    std::vector<MatrixBit> bits;
    bits.reserve(keys.size() / word_count);
    std::vector<ItemIndex> words;
    for (; !keys.empty(); words.clear()) {
      for (std::size_t count = 0; count < kBatchSize && !keys.empty(); ++count) {
        plan_->board.append_word(space_->decode_key(keys.first(word_count)), words);
        keys = keys.subspan(word_count);
      }
      plan_->encode_words(words, bits);
    }
    return bits;
  }

  // Returns the keys in ascending order of their bits.
  [[nodiscard]] std::vector<LocatedKey> locate_keys(std::span<const KeyWord> keys) const {
    std::vector<LocatedKey> located_keys;
    for (const MatrixBit bit : find_key_bits(keys)) {
      const std::size_t offset = located_keys.size() * space_->get_key_word_count();
      located_keys.push_back({bit, static_cast<std::uint32_t>(offset)});
    }
    std::ranges::sort(located_keys, {}, &LocatedKey::bit);
    return located_keys;
  }

  std::shared_ptr<const MatrixPlan> plan_;
  std::shared_ptr<const PositionSpace> space_;
  mutable TableCache cache_;
  MemoryAccountant accountant_;
};

}  // namespace

std::shared_ptr<const Representation> create_matrix_representation(
    std::shared_ptr<const MatrixPlan> plan, std::shared_ptr<const PositionSpace> space,
    const MemoryAccountant& accountant, FileSystem* file_system) {
  return std::make_shared<MatrixRepresentation>(std::move(plan), std::move(space), accountant,
                                                file_system);
}

}  // namespace neroli
