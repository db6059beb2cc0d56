#include "api/generation_route.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/json_response.h"
#include "base/errors.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

using nlohmann::ordered_json;

constexpr std::size_t kMaxPendingAttemptsPerThread = 4;
// A body is flat, so this bounds the parser's memory.
constexpr int kMaxAttemptValueCount = 64;

std::uint64_t read_unsigned_field(const ordered_json& body, const char* key,
                                  std::uint64_t min_value = 0,
                                  std::uint64_t max_value = UINT64_MAX) {
  if (!body.contains(key) || !body.at(key).is_number_unsigned() ||
      body.at(key).get<std::uint64_t>() < min_value ||
      body.at(key).get<std::uint64_t>() > max_value) {
    throw InputError(fmt::format("{} must be an integer from {} to {}", key, min_value, max_value));
  }
  return body.at(key).get<std::uint64_t>();
}

Puzzle read_puzzle_field(const ordered_json& body, const char* key) {
  if (!body.contains(key) || !body.at(key).is_string())
    throw InputError(fmt::format("{} must be a puzzle in canonical form", key));
  return deserialize_puzzle(body.at(key).get_ref<const std::string&>());
}

ordered_json parse_attempt_body(const std::string& text) {
  int value_count = 0;
  const auto count_value = [&](int /*depth*/, ordered_json::parse_event_t, ordered_json&) {
    if (++value_count > kMaxAttemptValueCount) throw InputError("the body has too many values");
    return true;
  };
  ordered_json body = ordered_json::parse(text, count_value, /*allow_exceptions=*/false);
  if (!body.is_object()) throw InputError("the body is not a JSON object");
  return body;
}

HttpResponse run_attempt_request(const HttpRequest& request, const std::string& version,
                                 const MemoryAccountant& accountant,
                                 const std::stop_token& node_stop_token) {
  std::stop_source stop_source;
  const auto stop_attempt = [&] { stop_source.request_stop(); };
  const std::stop_callback node_stop_callback(node_stop_token, stop_attempt);
  const std::stop_callback disconnect_callback(request.disconnect_token, stop_attempt);
  // A bad request gets its own error even without memory. Only a large one needs the reservation.
  if (request.body.size() <= kMaxSmallBodySize)
    decode_card_attempt(parse_attempt_body(request.body));
  const std::optional<MemoryReservation> reservation =
      accountant.reserve_bytes_evicting(kMaxAttemptBytes, MemoryClass::kTransient);
  if (!reservation) {
    throw ApiError(ErrorCode::kUnavailable,
                   fmt::format("this node cannot free {} MiB for an attempt of generate; retry, or "
                               "raise its --memory",
                               kMaxAttemptBytes >> 20));
  }
  const ordered_json body = parse_attempt_body(request.body);
  const CardAttempt attempt = decode_card_attempt(body);
  if (!body.contains("version") || body.at("version") != version) {
    throw ApiError(ErrorCode::kUnavailable,
                   fmt::format("this node generates only for version {} of neroli", version));
  }
  const Cards cards = run_card_attempt(attempt, stop_source.get_token());
  // A client that has closed only its own side must not take a partial result for the whole.
  if (stop_source.stop_requested())
    throw ApiError(ErrorCode::kUnavailable,
                   "the attempt was stopped, because its client closed the connection");
  return create_json_response(200, encode_cards(cards));
}

}  // namespace

ordered_json encode_card_attempt(const CardAttempt& attempt, const std::string& version) {
  if (const auto* const tray = std::get_if<TrayAttempt>(&attempt)) {
    return {{"version", version},
            {"seed", tray->seed},
            {"design", serialize_compact_puzzle(tray->design)},
            {"max_positions", tray->max_positions},
            {"max_work", tray->max_work_count}};
  }
  const auto& lot = std::get<LotAttempt>(attempt);
  return {{"version", version},
          {"seed", lot.seed},
          {"board_size", static_cast<unsigned>(lot.rules.board_size)},
          {"min_walls", lot.rules.min_wall_count},
          {"max_walls", lot.rules.max_wall_count},
          {"max_cars", lot.rules.max_car_count},
          {"max_trucks", lot.rules.max_truck_count},
          {"min_moves", lot.min_moves},
          {"target_moves", lot.target_moves}};
}

CardAttempt decode_card_attempt(const ordered_json& body) {
  const std::uint64_t seed = read_unsigned_field(body, "seed");
  if (body.contains("design")) {
    TrayAttempt tray{read_puzzle_field(body, "design"), seed,
                     read_unsigned_field(body, "max_positions", 1, kMaxCardPositions),
                     read_unsigned_field(body, "max_work", 1, kMaxTrayWorkCount)};
    validate_design(tray.design);
    return tray;
  }
  const LotRules rules{
      static_cast<int>(read_unsigned_field(body, "board_size", kMinLotSize, kMaxLotSize)),
      read_unsigned_field(body, "min_walls"), read_unsigned_field(body, "max_walls"),
      read_unsigned_field(body, "max_cars"), read_unsigned_field(body, "max_trucks")};
  validate_lot_rules(rules);
  const std::uint64_t min_moves = read_unsigned_field(body, "min_moves", 1);
  return LotAttempt{rules, seed, min_moves, read_unsigned_field(body, "target_moves", min_moves)};
}

ordered_json encode_cards(const Cards& cards) {
  ordered_json list = ordered_json::array();
  for (const GeneratedPuzzle& card : cards) {
    list.push_back({{"puzzle", serialize_compact_puzzle(card.puzzle)},
                    {"optimal_moves", card.optimal_moves},
                    {"component_id", fmt::format("{:016x}", card.component_id)}});
  }
  return {{"cards", std::move(list)}};
}

Cards decode_cards(const ordered_json& body) {
  Cards cards;
  for (const ordered_json& card : body.at("cards")) {
    cards.push_back({read_puzzle_field(card, "puzzle"), read_unsigned_field(card, "optimal_moves"),
                     std::stoull(card.at("component_id").get<std::string>(), nullptr, 16)});
  }
  return cards;
}

void GenerationRoute::serve_attempt(const ApiCallPointer& call) {
  if (pending_count_ >= kMaxPendingAttemptsPerThread * executor_.get_thread_count()) {
    throw ApiError(ErrorCode::kQueueFull,
                   fmt::format("this node already has {} attempts of generate", pending_count_));
  }
  ++pending_count_;
  const auto response = std::make_shared<HttpResponse>();
  executor_.submit_work(
      // The work can outlive this object.
      [response, request = call->request, version = version_, stop_token = stop_source_.get_token(),
       accountant = call->reply_budget.get_accountant()] {
        try {
          *response = run_attempt_request(*request, version, accountant, stop_token);
        } catch (const std::exception& exception) {
          *response = convert_exception(exception).create_response();
        }
      },
      [this, call, response] {
        --pending_count_;
        call->respond(std::move(*response));
      });
}

}  // namespace neroli
