// Each bit of a mask belongs to one key of the batch.

#define HWY_WANT_AVX3_DL

#include "search/moves/group/sliced_group_generator.h"

#include "search/moves/forwarding_generator.h"
#include "search/moves/group/group_generator.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/group/sliced_group_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/group/carry_expander-inl.h"
#include "search/moves/group/push_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

template <typename Expander>
class SlicedGroupGenerator final : public ForwardingGenerator {
 public:
  SlicedGroupGenerator(const BoardLayout& layout, const GroupTables& tables,
                       const LazyGroupPlan& plan)
      : ForwardingGenerator(create_group_generator(layout, tables)),
        layout_(layout),
        tables_(tables),
        plan_(plan) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaskKeyCount; }

  [[nodiscard]] std::size_t get_max_pass_move_count() const override { return 2; }

  void set_successor_sink(std::size_t word_limit, const SuccessorSink& sink) override {
    ForwardingGenerator::set_successor_sink(word_limit, sink);
    successor_word_limit_ = word_limit;
    successor_sink_ = sink;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    const std::size_t key_count = keys.size() / layout_.key_word_count;
    const GroupPlan* const plan = key_count < Expander::kMinKeyCount ? nullptr : plan_.get_plan();
    if (plan == nullptr) return ForwardingGenerator::expand_keys(keys);
    if (!expander_) expander_ = std::make_unique<Expander>(layout_, tables_, *plan);
    if (!expander_->try_decode_batch(keys)) return ForwardingGenerator::expand_keys(keys);
    return expander_->expand_batch(successor_word_limit_, successor_sink_);
  }

 private:
  const BoardLayout& layout_;
  const GroupTables& tables_;
  const LazyGroupPlan& plan_;
  std::unique_ptr<Expander> expander_;
  std::size_t successor_word_limit_ = SIZE_MAX;
  SuccessorSink successor_sink_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_vector_group_generator(const BoardLayout& layout,
                                                             const GroupTables& tables,
                                                             const LazyGroupPlan& plan) {
  if (tables.is_push)
    return std::make_unique<SlicedGroupGenerator<PushExpander>>(layout, tables, plan);
  return std::make_unique<SlicedGroupGenerator<CarryExpander>>(layout, tables, plan);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_vector_group_generator);

std::unique_ptr<MoveGenerator> create_sliced_group_generator(const BoardLayout& layout,
                                                             const GroupTables& tables,
                                                             const LazyGroupPlan& plan) {
  return HWY_DYNAMIC_DISPATCH(create_vector_group_generator)(layout, tables, plan);
}

}  // namespace neroli
#endif
