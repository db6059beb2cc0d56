#include "api/api_error.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/core/demangle.hpp>
#include <nlohmann/json.hpp>
#include <utility>

namespace neroli {
namespace {

struct ErrorKind {
  unsigned status;
  std::string_view name;
};

// Indexed by ErrorCode.
constexpr std::array<ErrorKind, 14> kErrorKinds{{{400, "invalid_request"},
                                                 {400, "invalid_puzzle"},
                                                 {401, "unauthorized"},
                                                 {403, "forbidden"},
                                                 {404, "not_found"},
                                                 {405, "method_not_allowed"},
                                                 {409, "no_result"},
                                                 {410, "deleted"},
                                                 {413, "too_large"},
                                                 {421, "wrong_cluster"},
                                                 {429, "queue_full"},
                                                 {500, "internal"},
                                                 {503, "unavailable"},
                                                 {503, "insufficient_memory"}}};

const ErrorKind& get_kind(ErrorCode code) { return kErrorKinds.at(static_cast<std::size_t>(code)); }

}  // namespace

ApiError::ApiError(Diagnostic diagnostic)
    : runtime_error(format_diagnostic(diagnostic)),
      code_(ErrorCode::kInvalidPuzzle),
      diagnostic_(std::move(diagnostic)) {}

ApiError::ApiError(const HttpError& error)
    : runtime_error(error.what()),
      code_(static_cast<ErrorCode>(
          std::ranges::find(kErrorKinds, error.get_status(), &ErrorKind::status) -
          kErrorKinds.begin())) {}

unsigned ApiError::get_status() const { return get_kind(code_).status; }

nlohmann::ordered_json ApiError::encode_json() const {
  nlohmann::ordered_json object{{"code", get_kind(code_).name}, {"message", what()}};
  if (required_memory_bytes_ != 0) object["required_memory_bytes"] = required_memory_bytes_;
  if (!diagnostic_.key.empty()) object["key"] = diagnostic_.key;
  if (diagnostic_.row) object["row"] = *diagnostic_.row;
  if (diagnostic_.column) object["column"] = *diagnostic_.column;
  if (diagnostic_.position) {
    object["text_line"] = diagnostic_.position->line;
    object["text_column"] = diagnostic_.position->column;
  }
  if (!diagnostic_.option.empty()) {
    object["option"] = diagnostic_.option;
    object["candidates"] = diagnostic_.candidates;
  }
  return object;
}

HttpResponse ApiError::create_response() const {
  HttpResponse response = create_json_response(get_status(), {{"error", encode_json()}});
  if (code_ == ErrorCode::kUnauthorized) response.headers["WWW-Authenticate"] = "Bearer";
  if (code_ == ErrorCode::kQueueFull || get_status() == 503) {
    response.headers.emplace("Retry-After", "1");
  }
  return response;
}

ApiError convert_exception(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const ApiError*>(&exception)) return *error;
  if (const auto* error = dynamic_cast<const PuzzleError*>(&exception)) {
    return ApiError(error->get_diagnostic());
  }
  if (dynamic_cast<const InputError*>(&exception) != nullptr) {
    return {ErrorCode::kInvalidRequest, exception.what()};
  }
  // The message can quote a puzzle, which a deletion could not erase from the log.
  spdlog::error("a request failed with {}; its reply has the cause",
                boost::core::demangle(typeid(exception).name()));
  return {ErrorCode::kInternal, exception.what()};
}

}  // namespace neroli
