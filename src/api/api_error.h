#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>

#include "api/json_response.h"
#include "http/http_message.h"
#include "puzzle/diagnostic.h"

namespace neroli {

// Each has one HTTP status and one `code` text.
enum class ErrorCode : std::uint8_t {
  kInvalidRequest,
  kInvalidPuzzle,
  kUnauthorized,
  kForbidden,
  kNotFound,
  kMethodNotAllowed,
  kNoResult,
  kDeleted,
  kTooLarge,
  kWrongCluster,
  kQueueFull,
  kInternal,
  kUnavailable,
  kInsufficientMemory,
};

class ApiError : public std::runtime_error {
 public:
  ApiError(ErrorCode code, const std::string& message) : runtime_error(message), code_(code) {}
  // A lack of memory: a smaller request can succeed.
  ApiError(ErrorCode code, const std::string& message, std::size_t required_memory_bytes)
      : runtime_error(message), code_(code), required_memory_bytes_(required_memory_bytes) {}
  explicit ApiError(Diagnostic diagnostic);
  explicit ApiError(const HttpError& error);

  [[nodiscard]] unsigned get_status() const;
  // Returns {"code", "message"}, and the fields of a Diagnostic where they apply.
  [[nodiscard]] nlohmann::ordered_json encode_json() const;
  [[nodiscard]] HttpResponse create_response() const;

 private:
  ErrorCode code_;
  Diagnostic diagnostic_;
  std::size_t required_memory_bytes_ = 0;
};

// Bad input becomes a 400 error, and any unexpected exception a logged 500 error.
ApiError convert_exception(const std::exception& exception);

}  // namespace neroli
