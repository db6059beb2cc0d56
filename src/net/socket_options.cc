#include "net/socket_options.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace neroli {
namespace {

constexpr int kInitialWindowBytes = 1 << 20;
constexpr int kKeepAliveIdleSeconds = 12;
constexpr int kKeepAliveIntervalSeconds = 1;
constexpr int kUnacknowledgedTimeoutMilliseconds = 17'000;
// TCP_RTO_MAX_MS, which Linux has since 6.15. It caps the exponential retransmission back-off, so
// that a connection resumes within a second after a partition heals.
constexpr int kTcpMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionTimeoutMilliseconds = 1000;

void set_socket_option(int descriptor, int level, int name, int value) {
  ::setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

// The kernel grows the buffer until it holds the low-water mark, and does not shrink it again.
// SO_RCVBUF would end its further growth, and is limited to 208 KiB on most systems.
void enlarge_receive_window(int descriptor) {
  set_socket_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, kInitialWindowBytes);
  set_socket_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, 1);
}

void configure_peer_socket(int descriptor, int max_unsent_bytes) {
  // An accepted socket can have inherited the temporary low-water mark of its listener.
  enlarge_receive_window(descriptor);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_bytes);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMilliseconds);
  set_socket_option(descriptor, IPPROTO_TCP, kTcpMaxRetransmissionTimeoutOption,
                    kMaxRetransmissionTimeoutMilliseconds);
  // Lets a node on this machine listen on the port that this socket got by chance.
  set_socket_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
}

void enable_keep_alive(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void delay_tcp_acknowledgements(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 0);
}

}  // namespace neroli
