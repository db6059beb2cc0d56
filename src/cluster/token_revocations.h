#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/replication/replicator.h"

namespace neroli {

// The methods of JobService for revoked tokens. spec/revocation.pml is the model.
class TokenRevocations {
 public:
  TokenRevocations(RecordContext context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  void revoke_tokens(const std::vector<std::string>& token_digests,
                     const ServiceCallback<std::monostate>& callback);
  void adopt_revocations(const std::vector<std::string>& token_digests);
  [[nodiscard]] bool is_token_revoked(const std::string& token_digest) const;
  void read_revocation(const std::string& token_digest, const ServiceCallback<bool>& callback);

 private:
  [[nodiscard]] bool has_stored_revocation(const std::string& token_digest) const;
  // Repeats itself until this node's store has each of revoked_digests_.
  void store_adopted_revocations();

  RecordContext context_;
  Replicator& replicator_;
  std::set<std::string> revoked_digests_;  // The store can lack them.
  std::map<std::string, TimePoint> lease_end_times_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace neroli
