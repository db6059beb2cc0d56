#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "runtime/environment.h"

namespace neroli {

// Returns the system's clock, with timers that run on `io_context`.
std::unique_ptr<Clock> create_asio_clock(boost::asio::io_context& io_context);

}  // namespace neroli
