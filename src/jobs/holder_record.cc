#include "jobs/holder_record.h"

#include <utility>

namespace neroli {

Record create_holder_record(const HolderList& holders, std::uint32_t generation) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(kHolderRecordId));
  fields.set_generation(generation);
  const auto add_holder = [&](NodeId id, const std::string& key, const SubmissionRange& jobs) {
    stored::Holder& holder = *fields.add_holders();
    holder.set_machine_id(id);
    holder.set_worker_key(key);
    holder.set_min_submitted_at_us(jobs.min_time_us);
    holder.set_max_submitted_at_us(jobs.max_time_us);
  };
  for (const auto& [id, jobs] : holders.removed_nodes) add_holder(id, "", jobs);
  for (const auto& [key, worker] : holders.workers) add_holder(worker.id, key, worker.jobs);
  return encode_record(std::move(fields), RecordState::kAbsent);
}

HolderList decode_holder_record(const Record& record) {
  HolderList holders;
  if (!record) return holders;
  const stored::JobRecord fields = parse_fields(*record);
  for (const stored::Holder& holder : fields.holders()) {
    const SubmissionRange jobs{holder.min_submitted_at_us(), holder.max_submitted_at_us()};
    if (holder.worker_key().empty()) {
      holders.removed_nodes[holder.machine_id()] = jobs;
    } else {
      holders.workers[holder.worker_key()] = {holder.machine_id(), jobs};
    }
  }
  return holders;
}

}  // namespace neroli
