#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include <algorithm>
#include "cluster/protocol/cluster_messages.pb.h"
#include "jobs/job_query.h"
#include "jobs/job_record.h"
#include "runtime/configuration.h"
#include "runtime/gather/gatherer.h"
#include "runtime/grid.h"

namespace neroli {

// Helpers that the protocols of this directory share.

inline bool is_full_mesh(const Environment& environment) {
  return get_grid_column_count(environment.get_node_count()) == environment.get_node_count();
}

// Includes the nodes that do not vote.
inline std::vector<NodeId> list_all_nodes(const Environment& environment) {
  return environment.configuration->get_node_ids();
}

inline bool has_quorum_replied(const ConfigurationPointer& configuration,
                               const GatherReplies& replies) {
  return 2 * replies.size() > configuration->get_voter_sets().front().size() &&
         configuration->is_quorum(list_node_ids(replies));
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
  version.set_claim_version(entry.version.claim_version);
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
         {static_cast<std::uint8_t>(version.claim_version()),
          static_cast<RecordState>(version.state()), version.generation(), version.digest()}});
  }
  return entries;
}

inline void encode_list_key(const ListKey& key, wire::ListKey& encoded) {
  encoded.set_submitted_at_us(key.submitted_at_us);
  encoded.set_id(encode_job_id(key.id));
  encoded.set_count(key.count);
  encoded.set_name(key.name);
}

// Throws CorruptDataError.
inline ListKey decode_list_key(const wire::ListKey& encoded) {
  return {encoded.count(), encoded.name(), encoded.submitted_at_us(), decode_job_id(encoded.id())};
}

inline void encode_list_snapshot(const ListSnapshot& snapshot, wire::ListSnapshot& encoded) {
  encoded.mutable_id_prefixes()->Add(snapshot.id_prefixes.begin(), snapshot.id_prefixes.end());
}

inline ListSnapshotPointer decode_list_snapshot(const wire::ListSnapshot& encoded) {
  return create_list_snapshot({encoded.id_prefixes().begin(), encoded.id_prefixes().end()});
}

inline void encode_page_query(const PageQuery& page, wire::PageQuery& encoded) {
  if (page.previous_key) encode_list_key(*page.previous_key, *encoded.mutable_previous_key());
  encoded.set_max_count(page.max_count);
  encoded.set_tag(page.query.tag);
  encoded.set_owner(page.query.owner);
  encoded.set_includes_deleted(page.query.includes_deleted);
  encoded.set_name_part(page.query.name_part);
  encoded.set_states(page.query.states.to_ulong());
  encoded.set_order(static_cast<std::uint32_t>(page.query.order));
  encoded.set_is_descending(page.query.is_descending);
  encoded.set_min_submitted_at_us(page.query.min_submitted_at_us);
  encoded.set_max_submitted_at_us(page.query.max_submitted_at_us);
  if (page.query.snapshot) encode_list_snapshot(*page.query.snapshot, *encoded.mutable_snapshot());
}

// Throws CorruptDataError.
inline PageQuery decode_page_query(const wire::PageQuery& encoded) {
  return {JobQuery{encoded.tag(), encoded.name_part(), encoded.states(),
                   static_cast<JobOrder>(encoded.order()), encoded.is_descending(),
                   encoded.has_snapshot() ? decode_list_snapshot(encoded.snapshot()) : nullptr,
                   encoded.min_submitted_at_us(), encoded.max_submitted_at_us(), encoded.owner(),
                   encoded.includes_deleted()},
          encoded.has_previous_key() ? std::optional(decode_list_key(encoded.previous_key()))
                                     : std::nullopt,
          std::max(encoded.max_count(), 1U)};
}

}  // namespace neroli
