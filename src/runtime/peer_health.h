#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

class PeerWatch;

enum class PeerFailure : std::uint8_t { kSilence, kRefusal };

// What a node knows about the liveness of its peers. Any received byte shows that its sender is
// alive, and pings overtake search data in this process, though not in the network's queues.
// Silence is counted in timer ticks, so a pause of this node does not count against a peer.
class PeerHealth {
 public:
  using LinkCheckCompletion = std::function<void(const std::set<NodeId>& unreachable_ids)>;

  // Answers pings on Channel::kHealth. Sends none while no peer is awaited or checked.
  explicit PeerHealth(Environment& environment);
  PeerHealth(const PeerHealth&) = delete;
  PeerHealth& operator=(const PeerHealth&) = delete;

  // Pings `peer_ids` over their direct links. Runs `completion`, possibly inside the call, once all
  // have answered or after `timeout`.
  void check_links(std::set<NodeId> peer_ids, Duration timeout, LinkCheckCompletion completion);

  // A suspected peer should not relay. A suspicion expires after a few seconds.
  void suspect_peer(NodeId peer_id);
  void clear_suspicion(NodeId peer_id) { peers_[peer_id].suspected_until = TimePoint::min(); }
  [[nodiscard]] bool is_suspected(NodeId peer_id) const;

  // Returns what each timeout that can end an attempt or declare a node dead must add.
  [[nodiscard]] Duration get_extra_timeout() const {
    return get_watch_extra_timeout() + get_backoff();
  }
  // Returns the greatest extra timeout of a watch, in whole ticks. Short steps thus add nothing.
  [[nodiscard]] Duration get_watch_extra_timeout() const;
  // The backoff rises when a peer that a watch has reported as silent answers an overdue ping
  // soon afterwards, and decays within minutes. Heartbeats spread it, because a congested network
  // affects every link.
  [[nodiscard]] Duration get_backoff() const;
  void raise_backoff(Duration backoff);

  // Returns true once per period of several seconds in which most ticks of this node were far
  // overdue, and its event thread got little processor time. It can still answer its pings.
  // With `is_urgent`, half of that period suffices.
  bool check_starvation(bool is_urgent = false);
  // Returns true from such a period until the ticks have been on time for a few seconds.
  [[nodiscard]] bool is_starved() const { return environment_.clock->get_time() < starved_until_; }

 private:
  friend class PeerWatch;

  // The durations are values of tick_time_.
  struct Peer {
    Duration contact_time{};
    Duration ping_time{};
    TimePoint suspected_until = TimePoint::min();
    bool is_disconnected = false;  // Since the last contact.
    // The silence that a watch has reported since the last disconnect, and when.
    Duration reported_silence{};
    TimePoint report_time{};
    Duration overdue_ping_time{};  // The pings up to this time were overdue at that report.
  };
  struct LinkCheck {
    std::set<NodeId> silent_ids;
    Duration start_time{};
    Duration timeout{};
    LinkCheckCompletion completion;
    std::multiset<NodeId> disconnected_ids = {};  // One element per failed connection.
  };

  void handle_message(NodeId sender, const std::string& message);
  void record_answer(Peer& peer, Duration ping_time);
  void handle_disconnect(NodeId peer_id);
  void send_ping(NodeId peer_id, NodeId first_hop_id);
  void send_relayed_ping(NodeId peer_id);
  void schedule_tick();
  void record_tick_interval(Duration interval);
  void check_watch(PeerWatch& watch, Duration extra_timeout);
  void advance_link_checks();
  // A visitor may destroy any watch.
  void visit_watches(const std::function<void(PeerWatch&)>& visitor);

  Environment& environment_;
  std::map<NodeId, Peer> peers_;
  std::map<std::uint64_t, PeerWatch*> watches_;
  std::uint64_t watch_count_ = 0;
  std::vector<LinkCheck> link_checks_;
  std::unique_ptr<Timer> tick_timer_;
  Duration tick_time_{};
  Duration peak_round_trip_{};  // Of recent pings; it decays.
  TimePoint backoff_end_time_ = TimePoint::min();
  // The consecutive overdue ticks up to the last one.
  int overdue_tick_count_ = 0;
  Duration overdue_duration_{};
  TimePoint starved_until_ = TimePoint::min();
};

// The peers that one protocol instance waits for. It must not outlive its PeerHealth.
class PeerWatch {
 public:
  // May destroy the watch.
  using FailureHandler = std::function<void(NodeId peer_id, PeerFailure cause)>;

  // Runs `handle_failure` for an awaited peer that refuses a new connection, or that answers
  // neither directly nor through a third node for `timeout` plus get_extra_timeout(). The timeout
  // also grows with the wait, and while other pings are slow.
  PeerWatch(PeerHealth& health, Duration timeout, FailureHandler handle_failure);
  PeerWatch(const PeerWatch&) = delete;
  PeerWatch& operator=(const PeerWatch&) = delete;
  ~PeerWatch() { health_.watches_.erase(id_); }

  // Sets the delay that is worth its cost to avoid a false suspicion, while this watch exists.
  void set_extra_timeout(Duration timeout) { extra_timeout_ = timeout; }
  void set_awaited(NodeId peer_id, bool is_awaited);

 private:
  friend class PeerHealth;

  void report_failure(NodeId peer_id, PeerFailure cause);

  PeerHealth& health_;
  std::uint64_t id_;
  Duration timeout_;
  Duration extra_timeout_{};
  FailureHandler handle_failure_;
  std::map<NodeId, Duration> start_times_;  // Of the awaited peers.
};

}  // namespace neroli
