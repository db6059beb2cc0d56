#include "runtime/peer_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

#include "runtime/peer_health.pb.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

constexpr Duration kHealthTickInterval = std::chrono::milliseconds(50);
constexpr int kPingsPerTimeout = 6;
// A peer that has answered throughout a long wait has much work to lose.
constexpr int kWaitsPerExtraTimeout = 8;
constexpr Duration kMaxExtraTimeout = std::chrono::seconds(10);
// A peer that returns later than this after its report was down, not delayed.
constexpr Duration kMaxBackoff = std::chrono::seconds(10);
constexpr int kBackoffDecayDivisor = 60;  // The backoff falls by one second per minute.
// How long a node does not relay after it was silent, and after its connection failed.
constexpr Duration kSilenceSuspicion = std::chrono::seconds(5);
constexpr Duration kDisconnectSuspicion = std::chrono::milliseconds(300);
// The peak round trip is at most this, and falls to a third within this many ticks.
constexpr Duration kMaxPeakRoundTrip = std::chrono::seconds(2);
constexpr int kPeakDecayTickCount = 200;
constexpr Duration kOverdueTickInterval = 5 * kHealthTickInterval;
constexpr int kMinStarvationFactor = 5;
constexpr int kMinStarvationTickCount = 6;
constexpr Duration kMinStarvationDuration = std::chrono::seconds(5);
constexpr int kUrgentStarvationTickCount = 4;
constexpr Duration kUrgentStarvationDuration = std::chrono::milliseconds(2500);
constexpr Duration kStarvationRecoveryDuration = std::chrono::seconds(3);

}  // namespace

PeerHealth::PeerHealth(Environment& environment) : environment_(environment) {
  Network& network = *environment.network;
  network.set_message_handler(Channel::kHealth, std::bind_front(&PeerHealth::handle_message, this));
  network.add_disconnect_handler(std::bind_front(&PeerHealth::handle_disconnect, this));
  network.set_contact_handler([this](NodeId sender) {
    Peer& peer = peers_[sender];
    peer.contact_time = tick_time_;
    peer.is_disconnected = false;
  });
}

// A cut link loses pings instead of delaying them, and no longer timeout would help.
void PeerHealth::record_answer(Peer& peer, Duration ping_time) {
  peer.contact_time = tick_time_;
  if (peer.reported_silence == Duration::zero() || ping_time > peer.overdue_ping_time) return;
  const Duration silence = std::exchange(peer.reported_silence, {});
  if (environment_.clock->get_time() - peer.report_time > kMaxBackoff) return;
  record_probe("health.false_suspicion");
  raise_backoff(2 * silence);
  spdlog::info("a suspected peer is alive; the timeouts back off by {} ms",
               get_backoff() / std::chrono::milliseconds(1));
}

Duration PeerHealth::get_backoff() const {
  const TimePoint now = environment_.clock->get_time();
  return (std::max(backoff_end_time_, now) - now) / kBackoffDecayDivisor;
}

void PeerHealth::raise_backoff(Duration backoff) {
  backoff_end_time_ =
      std::max(backoff_end_time_, environment_.clock->get_time() +
                                      std::min(backoff, kMaxBackoff) * kBackoffDecayDivisor);
}

Duration PeerHealth::get_watch_extra_timeout() const {
  Duration timeout{};
  for (const auto& [id, watch] : watches_) timeout = std::max(timeout, watch->extra_timeout_);
  return timeout - timeout % kHealthTickInterval;
}

void PeerHealth::check_links(std::set<NodeId> peer_ids, Duration timeout,
                             LinkCheckCompletion completion) {
  for (const NodeId peer_id : peer_ids) send_ping(peer_id, peer_id);
  link_checks_.push_back({std::move(peer_ids), tick_time_, timeout, std::move(completion)});
  advance_link_checks();
}

void PeerHealth::suspect_peer(NodeId peer_id) {
  peers_[peer_id].suspected_until = environment_.clock->get_time() + kSilenceSuspicion;
}

bool PeerHealth::is_suspected(NodeId peer_id) const {
  const auto peer = peers_.find(peer_id);
  return peer != peers_.end() && environment_.clock->get_time() < peer->second.suspected_until;
}

void PeerHealth::handle_message(NodeId sender, const std::string& message) {
  wire::HealthPing ping;
  if (!ping.ParseFromString(message)) return;
  const NodeId receiver_id = ping.is_answer() ? ping.origin_id() : ping.target_id();
  if (receiver_id != environment_.node_id) {
    environment_.network->send_message(receiver_id, Channel::kHealth, message);
  } else if (!ping.is_answer()) {
    ping.set_is_answer(true);
    environment_.network->send_message(sender, Channel::kHealth, ping.SerializeAsString());
  } else {
    record_answer(peers_[ping.target_id()], Duration(ping.send_nanoseconds()));
    if (sender != ping.target_id()) return;
    clear_suspicion(sender);
    peak_round_trip_ = std::clamp(tick_time_ - Duration(ping.send_nanoseconds()), peak_round_trip_,
                                  kMaxPeakRoundTrip);
    for (LinkCheck& check : link_checks_) check.silent_ids.erase(sender);
    advance_link_checks();
  }
}

// One failed connection can be an old one, so only the failure of its replacement counts.
void PeerHealth::handle_disconnect(NodeId peer_id) {
  Peer& peer = peers_[peer_id];
  peer.suspected_until =
      std::max(peer.suspected_until, environment_.clock->get_time() + kDisconnectSuspicion);
  peer.reported_silence = {};  // The next contact can be another process.
  bool is_awaited = false;
  visit_watches([&](PeerWatch& watch) {
    if (!watch.start_times_.contains(peer_id)) return;
    is_awaited = true;
    if (peer.is_disconnected) watch.report_failure(peer_id, PeerFailure::kRefusal);
  });
  bool needs_ping = is_awaited && !std::exchange(peer.is_disconnected, true);
  for (LinkCheck& check : link_checks_) {
    if (!check.silent_ids.contains(peer_id)) continue;
    needs_ping |= !check.disconnected_ids.contains(peer_id);
    check.disconnected_ids.insert(peer_id);
  }
  if (needs_ping) send_ping(peer_id, peer_id);
}

void PeerHealth::send_ping(NodeId peer_id, NodeId first_hop_id) {
  peers_[peer_id].ping_time = tick_time_;
  wire::HealthPing ping;
  ping.set_origin_id(environment_.node_id);
  ping.set_target_id(peer_id);
  ping.set_send_nanoseconds(tick_time_.count());
  environment_.network->send_message(first_hop_id, Channel::kHealth, ping.SerializeAsString());
}

// A link can stall, or take seconds to open, while the grid links around it work.
void PeerHealth::send_relayed_ping(NodeId peer_id) {
  std::vector<NodeId> relay_ids = environment_.roster->list_relays(environment_.node_id, peer_id);
  std::erase_if(relay_ids, [this](NodeId relay_id) { return is_suspected(relay_id); });
  if (relay_ids.empty()) return;
  send_ping(peer_id, relay_ids[environment_.generate_random() % relay_ids.size()]);
}

void PeerHealth::schedule_tick() {
  if (tick_timer_) return;
  const TimePoint start_time = environment_.clock->get_time();
  const Duration start_thread_time = environment_.clock->get_thread_time();
  tick_timer_ = environment_.clock->start_timer(kHealthTickInterval, [=, this] {
    tick_timer_ = nullptr;
    const Duration interval = environment_.clock->get_time() - start_time;
    const Duration thread_time = environment_.clock->get_thread_time() - start_thread_time;
    // A tick is also overdue if this thread has been running a long callback.
    record_tick_interval(thread_time < interval / kMinStarvationFactor ? interval : Duration());
    tick_time_ += kHealthTickInterval;
    peak_round_trip_ -= peak_round_trip_ / kPeakDecayTickCount;
    const Duration extra_timeout = get_extra_timeout();
    visit_watches([&](PeerWatch& watch) { check_watch(watch, extra_timeout); });
    advance_link_checks();
  });
}

// A starved process sometimes runs for a few ticks, so those only reduce the evidence.
void PeerHealth::record_tick_interval(Duration interval) {
  const bool is_overdue = interval >= kOverdueTickInterval;
  overdue_duration_ =
      std::clamp(overdue_duration_ + (is_overdue ? interval : -kOverdueTickInterval), Duration(),
                 kMinStarvationDuration + (2 * kOverdueTickInterval));
  if (overdue_duration_ == Duration()) {
    overdue_tick_count_ = 0;
    return;
  }
  schedule_tick();
  if (!is_overdue) return;
  ++overdue_tick_count_;
  if (is_starved()) starved_until_ = environment_.clock->get_time() + kStarvationRecoveryDuration;
}

bool PeerHealth::check_starvation(bool is_urgent) {
  schedule_tick();
  if (overdue_tick_count_ < (is_urgent ? kUrgentStarvationTickCount : kMinStarvationTickCount) ||
      overdue_duration_ < (is_urgent ? kUrgentStarvationDuration : kMinStarvationDuration))
    return false;
  overdue_tick_count_ = 0;
  overdue_duration_ = {};
  starved_until_ = environment_.clock->get_time() + kStarvationRecoveryDuration;
  return true;
}

void PeerHealth::check_watch(PeerWatch& watch, Duration extra_timeout) {
  if (!watch.start_times_.empty()) schedule_tick();
  for (const auto& [peer_id, start_time] : watch.start_times_) {
    Peer& peer = peers_[peer_id];
    const Duration silence = tick_time_ - std::max(start_time, peer.contact_time);
    const Duration timeout =
        watch.timeout_ +
        std::min((tick_time_ - silence - start_time) / kWaitsPerExtraTimeout, kMaxExtraTimeout);
    // A ping also finds a refusal, so its interval grows less than the timeout.
    const Duration ping_interval = (timeout + watch.extra_timeout_ / 4) / kPingsPerTimeout;
    if (silence >= timeout + extra_timeout + peak_round_trip_) {
      record_probe("health.silent_peer");
      suspect_peer(peer_id);
      peer.reported_silence = silence;
      peer.overdue_ping_time = tick_time_ - (silence / 2);
      peer.report_time = environment_.clock->get_time();
      watch.report_failure(peer_id, PeerFailure::kSilence);
      return;
    }
    if (silence < ping_interval || tick_time_ - peer.ping_time < ping_interval) continue;
    send_ping(peer_id, peer_id);
    if (silence >= 2 * ping_interval) send_relayed_ping(peer_id);
  }
}

void PeerHealth::advance_link_checks() {
  for (LinkCheck& check : std::exchange(link_checks_, {})) {
    const auto has_refused = [&](NodeId id) { return check.disconnected_ids.count(id) > 1; };
    if (std::ranges::all_of(check.silent_ids, has_refused) ||
        tick_time_ - check.start_time >= check.timeout) {
      check.completion(check.silent_ids);
      continue;
    }
    // A ping is lost if its connection is to an earlier process of the peer.
    for (const NodeId peer_id : check.silent_ids) {
      const Duration ping_age = tick_time_ - peers_[peer_id].ping_time;
      if (ping_age >= check.timeout / kPingsPerTimeout) send_ping(peer_id, peer_id);
    }
    link_checks_.push_back(std::move(check));
    schedule_tick();
  }
}

void PeerHealth::visit_watches(const std::function<void(PeerWatch&)>& visitor) {
  for (auto watch = watches_.begin(); watch != watches_.end();) {
    const std::uint64_t id = watch->first;
    visitor(*watch->second);
    watch = watches_.upper_bound(id);
  }
}

PeerWatch::PeerWatch(PeerHealth& health, Duration timeout, FailureHandler handle_failure)
    : health_(health),
      id_(health.watch_count_++),
      timeout_(timeout),
      handle_failure_(std::move(handle_failure)) {
  health.watches_[id_] = this;
}

void PeerWatch::set_awaited(NodeId peer_id, bool is_awaited) {
  if (!is_awaited) {
    start_times_.erase(peer_id);
    return;
  }
  start_times_.try_emplace(peer_id, health_.tick_time_);
  health_.schedule_tick();
}

void PeerWatch::report_failure(NodeId peer_id, PeerFailure cause) {
  start_times_.erase(peer_id);
  const FailureHandler handle_failure = handle_failure_;
  handle_failure(peer_id, cause);
}

}  // namespace neroli
