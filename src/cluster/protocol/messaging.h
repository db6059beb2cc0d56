#pragma once

#include <cstddef>
#include <numeric>
#include <string>
#include <vector>

#include "cluster/protocol/cluster_messages.pb.h"
#include "jobs/job_record.h"
#include "runtime/environment.h"
#include "runtime/grid.h"

namespace neroli {

// Helpers that the protocols of this directory share.

inline std::size_t get_majority_size(const Environment& environment) {
  return environment.get_node_count() / 2 + 1;
}

inline bool is_full_mesh(const Environment& environment) {
  return get_grid_column_count(environment.get_node_count()) == environment.get_node_count();
}

inline std::vector<NodeId> list_all_nodes(const Environment& environment) {
  std::vector<NodeId> nodes(environment.get_node_count());
  std::iota(nodes.begin(), nodes.end(), NodeId{0});
  return nodes;
}

// Returns an empty message, which grants and acknowledges nothing, if `bytes` is malformed.
template <typename Message>
Message parse_message(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) message.Clear();
  return message;
}

struct VersionedId {
  JobId id{};
  RecordVersion version;
};

inline void encode_versioned_id(const VersionedId& entry, wire::VersionedId& encoded) {
  encoded.set_id(encode_job_id(entry.id));
  wire::Version& version = *encoded.mutable_version();
  version.set_state(static_cast<std::uint32_t>(entry.version.state));
  version.set_generation(entry.version.generation);
  version.set_digest(entry.version.digest);
}

// Skips entries with a malformed ID.
inline std::vector<VersionedId> decode_versioned_ids(
    const google::protobuf::RepeatedPtrField<wire::VersionedId>& encoded) {
  std::vector<VersionedId> entries;
  for (const wire::VersionedId& entry : encoded) {
    if (entry.id().size() != sizeof(JobId)) continue;
    const wire::Version& version = entry.version();
    entries.push_back(
        {decode_job_id(entry.id()),
         {static_cast<RecordState>(version.state()), version.generation(), version.digest()}});
  }
  return entries;
}

inline void encode_list_key(const ListKey& key, wire::ListKey& encoded) {
  encoded.set_submitted_at_us(key.submitted_at_us);
  encoded.set_id(encode_job_id(key.id));
}

}  // namespace neroli
