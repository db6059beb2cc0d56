#include "cluster/token_revocations.h"

#include <algorithm>

#include "cluster/scheduling/admission.h"

namespace neroli {
namespace {

constexpr Duration kRevocationRetryDelay = std::chrono::milliseconds(100);

}  // namespace

void TokenRevocations::revoke_tokens(const std::vector<std::string>& token_digests,
                                     const ServiceCallback<std::monostate>& callback) {
  revoked_digests_.insert(token_digests.begin(), token_digests.end());
  std::vector<Record> records(token_digests.size());
  std::ranges::transform(token_digests, records.begin(), create_revocation_record);
  replicator_.write_records(records, {}, [this, callback](const auto& committed) {
    committed ? callback(std::monostate()) : callback(create_unavailable_error(context_));
  });
}

void TokenRevocations::adopt_revocations(const std::vector<std::string>& token_digests) {
  revoked_digests_.insert(token_digests.begin(), token_digests.end());
  store_adopted_revocations();
}

void TokenRevocations::store_adopted_revocations() {
  std::vector<std::string> missing_digests;
  std::ranges::copy_if(
      revoked_digests_, std::back_inserter(missing_digests), [this](const std::string& digest) {
        // Release 0.5.0 stored a revocation as a claim record, which no export includes.
        return context_.replica.get_stored_version(compute_revocation_record_id(digest)).state !=
               RecordState::kDeleted;
      });
  if (missing_digests.empty()) return;
  const auto schedule_retry = [this] {
    retry_timer_ = context_.environment.clock->start_timer(kRevocationRetryDelay,
                                                           [this] { store_adopted_revocations(); });
  };
  if (!context_.replica.is_ready()) return schedule_retry();
  revoke_tokens(missing_digests, [=](const auto& /*result*/) { schedule_retry(); });
}

bool TokenRevocations::has_stored_revocation(const std::string& token_digest) const {
  return context_.replica.get_stored_version(compute_revocation_record_id(token_digest)) !=
         RecordVersion{};
}

bool TokenRevocations::is_token_revoked(const std::string& token_digest) const {
  return revoked_digests_.contains(token_digest) || has_stored_revocation(token_digest);
}

void TokenRevocations::read_revocation(const std::string& token_digest,
                                       const ServiceCallback<bool>& callback) {
  if (is_token_revoked(token_digest)) return callback(true);
  const TimePoint start_time = context_.environment.clock->get_time();
  if (const auto lease = lease_end_times_.find(token_digest);
      lease != lease_end_times_.end() && start_time < lease->second) {
    return callback(false);
  }
  replicator_.read_records({compute_revocation_record_id(token_digest)},
                           [=, this](const auto& records) {
                             if (!records) return callback(create_unavailable_error(context_));
                             if (records->front()) revoked_digests_.insert(token_digest);
                             lease_end_times_[token_digest] = start_time + kTokenLeaseDuration;
                             callback(is_token_revoked(token_digest));
                           });
}

}  // namespace neroli
