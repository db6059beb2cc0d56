#include "base/deflate.h"

#include <fmt/core.h>
#include <isa-l/igzip_lib.h>

#include <cstdint>
#include <memory>

#include "base/check.h"
#include "base/errors.h"

namespace neroli {
namespace {

template <typename Stream>
void set_buffers(Stream& stream, std::string_view input, std::string& output) {
  // ISA-L declares the input as mutable but only reads it.
  stream.next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(input.data()));
  stream.avail_in = static_cast<std::uint32_t>(input.size());
  stream.next_out = reinterpret_cast<std::uint8_t*>(output.data());
  stream.avail_out = static_cast<std::uint32_t>(output.size());
}

}  // namespace

std::string deflate_bytes(std::string_view bytes) {
  // At worst, ISA-L stores the bytes in blocks of 65,535 with a header of 5.
  std::string output(bytes.size() + bytes.size() / 1024 + 64, '\0');
  const auto stream = std::make_unique_for_overwrite<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->end_of_stream = 1;
  set_buffers(*stream, bytes, output);
  const int status = isal_deflate_stateless(stream.get());
  CHECK(status == COMP_OK, "cannot deflate {} bytes: status={}", bytes.size(), status);
  output.resize(stream->total_out);
  return output;
}

std::string inflate_bytes(std::string_view stream, std::size_t size) {
  std::string output(size, '\0');
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  set_buffers(*state, stream, output);
  const int status = isal_inflate_stateless(state.get());
  if (status != ISAL_DECOMP_OK || state->total_out != size) {
    throw CorruptDataError(
        fmt::format("DEFLATE stream ends with status={} after {} bytes, expected size={}", status,
                    state->total_out, size));
  }
  return output;
}

}  // namespace neroli
