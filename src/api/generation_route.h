#pragma once

#include <cstddef>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>

#include "api/api_call.h"
#include "design/generation/card_attempt.h"

namespace neroli {

inline constexpr const char* kGenerationPath = "/v1/generate";

// The bodies of that route. Attempts differ between releases, so a node refuses another `version`.
// The decoders throw InputError.
nlohmann::ordered_json encode_card_attempt(const CardAttempt& attempt, const std::string& version);
CardAttempt decode_card_attempt(const nlohmann::ordered_json& body);
nlohmann::ordered_json encode_cards(const Cards& cards);
Cards decode_cards(const nlohmann::ordered_json& body);

// Runs the attempts of `neroli generate --config`, and stores nothing. Use it on the event thread.
class GenerationRoute {
 public:
  // `executor` needs threads of its own, because an attempt takes seconds.
  GenerationRoute(Executor& executor, std::string version)
      : executor_(executor), version_(std::move(version)) {}
  // Ends the running attempts, so that the executor's threads can be joined at once.
  ~GenerationRoute() { stop_source_.request_stop(); }
  GenerationRoute(const GenerationRoute&) = delete;
  GenerationRoute& operator=(const GenerationRoute&) = delete;

  // Responds once or throws ApiError.
  void serve_attempt(const ApiCallPointer& call);

 private:
  Executor& executor_;
  std::string version_;
  std::stop_source stop_source_;
  std::size_t pending_count_ = 0;
};

}  // namespace neroli
