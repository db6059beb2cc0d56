#pragma once

// The options of the sockets between nodes (journal/packets.md). Only speed depends on them, so
// their errors are ignored.

namespace neroli {

// Lets the peer send a whole frame of a search before the first acknowledgement. The TCP handshake
// announces the first window, so a listener needs this call too.
void enlarge_receive_window(int descriptor);

// `max_unsent_bytes` bounds the data in the kernel that a control message waits behind.
void configure_peer_socket(int descriptor, int max_unsent_bytes);

void enable_keep_alive(int descriptor);

// Lets TCP's acknowledgements wait for data in the other direction. The kernel ends this mode
// whenever one has waited in vain, so call it before each read and write.
void delay_tcp_acknowledgements(int descriptor);

}  // namespace neroli
