#include "engine/resources/attempt_context.h"

#include <utility>

namespace neroli {

AttemptContext::AttemptContext(NodeResources node, std::string job_id, const wire::Invite& invite)
    : node(std::move(node)),
      job_id(std::move(job_id)),
      invite(invite),
      prepared(this->node.puzzles->prepare_puzzle(invite.canonical_puzzle(), invite.owner(),
                                                  this->node.memory_accountant)),
      puzzle(prepared->puzzle),
      space(prepared->space) {}

}  // namespace neroli
