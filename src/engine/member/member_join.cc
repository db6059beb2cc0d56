#include "engine/member/member_join.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace neroli {

void send_joins(const MemberTable& table, std::uint32_t old_width, AttemptLinks& links) {
  const std::uint32_t width = table.get_partition_plan().grid.get_width();
  if (table.get_slot() + old_width >= width) return;
  wire::Join join;
  *join.mutable_state() = table.get_state();
  *join.mutable_partition_plan() = encode_partition_plan(table.get_partition_plan());
  const Frame frame{{.kind = FrameKind::kJoin}, join.SerializeAsString()};
  for (Slot slot = table.get_slot() + old_width; slot < width; slot += old_width) {
    const wire::MemberId& member = join.state().members(static_cast<int>(slot));
    links.add_peer(member);
    links.send_frame(member.node_id(), frame);
  }
}

Slot find_own_slot(const wire::Join& join, const Environment& environment) {
  const auto& members = join.state().members();
  const auto member = std::find_if(members.begin(), members.end(), [&](const wire::MemberId& id) {
    return id.node_id() == environment.node_id && id.boot_id() == environment.boot_id;
  });
  if (member == members.end()) throw CorruptDataError("the join does not list this node's boot ID");
  return static_cast<Slot>(member - members.begin());
}

}  // namespace neroli
