#include "engine/algorithm/path_reconstruction.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "base/probe.h"
#include "search/keys/key_set.h"
#include "search/local/local_search.h"
#include "search/representation_catalog.h"

namespace neroli {
namespace {

// The memory for unsorted neighbors, for sorting them and for the query, counted in distance
// layers.
constexpr std::uint64_t kScratchDistanceLayerCount = 6;
// A typical outward search has fewer successors.
constexpr std::uint64_t kTypicalSuccessorCount = 1 << 20;
// The cost of a query to other nodes, and of one position of a local depth, in successors.
constexpr std::uint64_t kQueryCost = 1 << 15;
constexpr std::uint64_t kLocalPositionCost = 4;

}  // namespace

PathReconstruction::PathReconstruction(std::shared_ptr<const PositionSpace> space,
                                       const wire::SearchState& state, TraceLimits limits,
                                       const Reduction* reduction)
    : space_(std::move(space)),
      scanner_(*space_, limits.stop_token),
      key_word_count_(space_->get_key_word_count()),
      sorter_(key_word_count_),
      limits_(std::move(limits)),
      memory_(limits_.memory_accountant.charge_bytes(0)),
      depth_histogram_(state.depth_histogram().begin(), state.depth_histogram().end()),
      layers_(state.trace_layers().begin(), state.trace_layers().end()),
      path_{Key(state.goal_key().begin(), state.goal_key().end())},
      origin_(path_.back()),
      depth_(state.goal_depth()),
      width_(std::max(state.width(), 1U)) {
  std::erase_if(layers_, [&](const auto& layer) { return layer.depth() >= depth_; });
  if (reduction == nullptr) return;
  Position position = space_->decode_key(origin_);
  const ImplicitAnchor* anchor = reduction->find_anchor(position);
  if (anchor == nullptr || anchor->delay == 0) return;
  reduction_ = reduction;
  position[reduction->piece_index] = anchor->entrance;
  origin_ = space_->encode_position(position);
  depth_ -= anchor->delay;
  std::erase_if(layers_, [&](const auto& layer) { return layer.depth() >= depth_; });
}

void PathReconstruction::remove_duplicates(std::vector<KeyWord>& keys) {
  keys.resize(sorter_.sort_unique_keys(keys).size());
}

std::uint64_t PathReconstruction::get_radius() const {
  if (!local_depths_.empty()) return 1;
  return depth_ - (layers_.empty() ? 0 : layers_.back().depth());
}

// Each distance has its keys and their marks.
std::size_t PathReconstruction::get_max_distance_layer_word_count() const {
  return limits_.max_bytes / sizeof(KeyWord) / (2 * get_radius() + kScratchDistanceLayerCount);
}

std::uint64_t PathReconstruction::get_max_local_position_count() const {
  return std::max(limits_.max_bytes, limits_.max_local_bytes) / 2 / sizeof(KeyWord) /
         key_word_count_;
}

// The MemoryPlan covers one trace, but a node can run many.
void PathReconstruction::update_reservation() {
  std::size_t word_count = 0;
  for (const DistanceLayer& layer : distance_layers_) word_count += layer.keys.size();
  // The marks, or the unsorted neighbors, take about as much again.
  memory_.set_byte_count((2 * word_count * sizeof(KeyWord)) + local_depth_bytes_);
  limits_.memory_accountant.restore_headroom();
}

void PathReconstruction::compute_local_depths() {
  LocalSearch search(space_, {.max_positions = get_max_local_position_count(),
                              .memory_accountant = limits_.memory_accountant,
                              .stop_token = limits_.stop_token});
  std::vector<std::vector<KeyWord>> depths;
  while (depths.size() < depth_ && search.complete_next_depth()) {
    remove_duplicates(depths.emplace_back(search.list_keys()));
    depths.back().shrink_to_fit();
  }
  if (depths.size() < depth_) return;
  record_probe("engine.trace_from_local_depths");
  local_depths_ = std::move(depths);
  local_depth_bytes_ = search.get_position_count() * key_word_count_ * sizeof(KeyWord);
  layers_.clear();
  layer_anchors_.reset();
  discard_outward_search();
}

void PathReconstruction::discard_outward_search() {
  distance_layers_.clear();
  predecessor_.clear();
  whole_marks_.clear();
  first_successor_count_ = scanner_.get_successor_count();
  remote_query_count_ = 0;
}

std::uint64_t PathReconstruction::count_successors() const {
  return scanner_.get_successor_count() - first_successor_count_ +
         (remote_query_count_ * kQueryCost);
}

bool PathReconstruction::is_pruning_due() const {
  // Each member decodes its part of the layer within the timeouts of one query.
  constexpr std::uint64_t kMaxPositionsPerMember = 1 << 24;
  const Puzzle* const puzzle = limits_.puzzle;
  const std::uint64_t successor_count = count_successors();
  if (puzzle == nullptr || puzzle->can_carry || puzzle->metric == Metric::kPush || layer_anchors_ ||
      get_radius() <= limits_.max_unlimited_radius ||
      successor_count <= std::min(limits_.min_pruned_successor_count, limits_.max_successor_count))
    return false;
  if (layers_.empty()) return true;
  const wire::TraceLayer& layer = layers_.back();
  const bool can_list_keys = layer.representation_id() == 0 ||
                             RepresentationChoice::decode_id(layer.representation_id()).kind ==
                                 RepresentationKind::kMatrices;
  return can_list_keys &&
         depth_histogram_.at(layer.depth()) / width_ <=
             std::min(successor_count / kLocalPositionCost, kMaxPositionsPerMember);
}

void PathReconstruction::prune_keys(std::vector<KeyWord>& keys, std::uint64_t move_count) const {
  std::vector<KeyWord> kept_keys;
  for (std::size_t offset = 0; offset < keys.size(); offset += key_word_count_) {
    const auto key = std::span(keys).subspan(offset, key_word_count_);
    if (layer_anchors_.value().count_displaced_pieces(space_->decode_key(key)) <= move_count)
      append_keys(kept_keys, key);
  }
  keys = std::move(kept_keys);
}

void PathReconstruction::enforce_successor_limit() {
  if (get_radius() <= limits_.max_unlimited_radius) return;
  const std::uint64_t successor_count = count_successors();
  const bool exceeds_limit = successor_count > limits_.max_successor_count;
  if (!has_tried_local_depths_ && (exceeds_limit || successor_count > kTypicalSuccessorCount)) {
    const auto counts =
        std::span(depth_histogram_).first(std::min(depth_, depth_histogram_.size()));
    const std::uint64_t position_count = std::reduce(counts.begin(), counts.end());
    if (exceeds_limit || successor_count / kLocalPositionCost > position_count) {
      has_tried_local_depths_ = true;
      if (position_count <= get_max_local_position_count()) compute_local_depths();
    }
  }
  if (exceeds_limit && local_depths_.empty()) throw TraceLimitError();
}

// A part can hold positions that are nearer than its distance. Their depth is then too great for a
// path to the retained depth, so they cost time but get no mark.
void PathReconstruction::push_distance_layer() {
  DistanceLayer& inner = distance_layers_.back();
  if (layers_.empty() && get_radius() == 1) {
    // The depth is in memory, so the neighbors need not be.
    const Key start_key = space_->get_start_key();
    std::vector<KeyWord> keys = scanner_.select_neighbors(
        origin_, local_depths_.empty() ? start_key : local_depths_[depth_ - 1]);
    inner.cursor = {inner.keys.size()};
    distance_layers_.push_back({.keys = {}, .marked_keys = std::move(keys)});
    return;
  }
  const bool is_first_part = inner.cursor.is_at_start();
  DistanceLayer outer{subtract_keys(
      scanner_.take_neighbors(inner.keys, inner.cursor, get_max_distance_layer_word_count()),
      inner.keys, key_word_count_)};
  if (distance_layers_.size() >= 2) {
    outer.keys = subtract_keys(outer.keys, distance_layers_[distance_layers_.size() - 2].keys,
                               key_word_count_);
  }
  if (layer_anchors_) prune_keys(outer.keys, get_radius() - distance_layers_.size());
  outer.keys.shrink_to_fit();
  outer.is_whole = inner.is_whole && is_first_part && inner.cursor.word_count == inner.keys.size();
  if (!outer.is_whole) record_probe("engine.trace_in_parts");
  distance_layers_.push_back(std::move(outer));
  update_reservation();
}

void PathReconstruction::pop_distance_layer() {
  DistanceLayer outer = std::move(distance_layers_.back());
  distance_layers_.pop_back();
  DistanceLayer& inner = distance_layers_.back();
  if (distance_layers_.size() == 1) {
    if (!outer.marked_keys.empty()) inner.marked_keys = origin_;
    append_keys(outer.marked_keys, predecessor_);
    predecessor_ = choose_predecessor(outer.marked_keys);
    return;
  }
  append_keys(inner.marked_keys, scanner_.select_neighbors(outer.marked_keys, inner.keys));
  remove_duplicates(inner.marked_keys);
  inner.marked_keys.shrink_to_fit();
  if (outer.is_whole) whole_marks_.push_back(std::move(outer.marked_keys));
}

Key PathReconstruction::choose_predecessor(std::span<const KeyWord> keys) const {
  std::vector<KeyWord> entrance_keys;
  if (reduction_ != nullptr) {
    const CellIndex entrance = reduction_->find_anchor(space_->decode_key(path_.back()))->entrance;
    for (; !keys.empty(); keys = keys.subspan(key_word_count_)) {
      const std::span<const KeyWord> key = keys.first(key_word_count_);
      if (space_->decode_key(key)[reduction_->piece_index] == entrance)
        append_keys(entrance_keys, key);
    }
    keys = entrance_keys;
  }
  return keys.empty() ? Key() : space_->find_smallest_position(keys);
}

bool PathReconstruction::extend_delayed_path(const Key& predecessor) {
  const std::size_t piece_index = reduction_->piece_index;
  Position position = space_->decode_key(path_.back());
  std::optional<Position> smallest;
  if (!predecessor.empty()) {
    smallest = space_->decode_key(predecessor);
    origin_ = predecessor;
  }
  while (reduction_->get_delay(position) > 0) {
    if (smallest) (*smallest)[piece_index] = position[piece_index];
    position[piece_index] = reduction_->find_anchor(position)->predecessor;
    if (smallest && *smallest < position) {
      path_.push_back(space_->encode_position(*smallest));
      return true;
    }
    path_.push_back(space_->encode_position(position));
  }
  reduction_ = nullptr;
  origin_ = path_.back();
  return false;
}

void PathReconstruction::extend_path() {
  if (distance_layers_.front().marked_keys.empty()) {
    throw CorruptDataError(
        fmt::format("no path from depth={} to depth={}", depth_, depth_ - get_radius()));
  }
  for (Key predecessor = std::exchange(predecessor_, {});; whole_marks_.pop_back()) {
    if (reduction_ == nullptr) {
      CHECK(!predecessor.empty(), "a marked position of depth={} has no marked neighbor", depth_);
      origin_ = path_.emplace_back(std::move(predecessor));
    } else if (!extend_delayed_path(predecessor)) {
      break;
    }
    --depth_;
    if (whole_marks_.empty()) break;
    predecessor = choose_predecessor(scanner_.select_neighbors(origin_, whole_marks_.back()));
  }
  discard_outward_search();
  has_tried_local_depths_ = false;
  if (layers_.empty() || get_radius() > 0) return;
  layers_.pop_back();
  layer_anchors_.reset();
}

const LayerQuery* PathReconstruction::prepare_query() {
  while (depth_ > 0) {
    if (is_pruning_due()) {
      record_probe("engine.prune_trace");
      discard_outward_search();
      layer_anchors_.emplace(*limits_.puzzle);
      if (!layers_.empty()) return &(query_ = {layers_.back(), 0, {}});
      layer_anchors_->add_position(space_->decode_key(space_->get_start_key()));
    }
    enforce_successor_limit();
    if (distance_layers_.empty()) distance_layers_.push_back({origin_});
    const DistanceLayer& distance_layer = distance_layers_.back();
    if (distance_layer.cursor.word_count == distance_layer.keys.size()) {
      distance_layers_.size() > 1 ? pop_distance_layer() : extend_path();
    } else if (distance_layers_.size() <= get_radius()) {
      push_distance_layer();
    } else if (layers_.empty()) {
      apply_query_result(space_->get_start_key());
    } else {
      return &(query_ = {layers_.back(), 0, distance_layer.keys});
    }
  }
  return nullptr;
}

void PathReconstruction::record_remote_query() { ++remote_query_count_; }

void PathReconstruction::apply_query_result(std::vector<KeyWord> found_keys) {
  // Only the query for the anchors precedes an outward search.
  if (distance_layers_.empty()) return layer_anchors_.value().add_ids(found_keys);
  DistanceLayer& distance_layer = distance_layers_.back();
  remove_duplicates(found_keys);
  distance_layer.marked_keys = intersect_keys(found_keys, distance_layer.keys, key_word_count_);
  distance_layer.cursor = {distance_layer.keys.size()};
}

std::vector<KeyWord> PathReconstruction::list_solution_keys() const {
  std::vector<KeyWord> keys;
  std::for_each(path_.rbegin(), path_.rend(), [&](const Key& key) { append_keys(keys, key); });
  return keys;
}

}  // namespace neroli
