#include "net/frame.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "net/send_queue.h"

namespace neroli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::uint64_t kFrameClusterId = 0x0102030405060708;
constexpr auto kDataStream = static_cast<std::size_t>(Channel::kSearchData);

std::string encode_frame(std::size_t stream, std::size_t message_size, std::string_view payload) {
  std::string bytes;
  append_frame({kFrameClusterId, stream, message_size, payload}, bytes);
  return bytes;
}

std::vector<DecodedMessage> decode_all(std::string_view bytes, std::size_t chunk_size = 1000) {
  FrameDecoder decoder(kFrameClusterId);
  std::vector<DecodedMessage> messages;
  for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
    decoder.decode_bytes(bytes.substr(offset, chunk_size), messages);
  }
  return messages;
}

void expect_rejection(const std::string& bytes, const std::string& cause) {
  EXPECT_THAT([&] { decode_all(bytes); }, ThrowsMessage<CorruptDataError>(HasSubstr(cause)));
}

TEST(FrameTest, HasTheDocumentedLayout) {
  EXPECT_EQ(encode_frame(2, 5, "abc").substr(0, 20),
            std::string_view("\x09\0\2\0\3\0\0\0\x08\7\6\5\4\3\2\1\5\0\0\0", 20));
}

TEST(FrameTest, ReassemblesInterleavedMessagesAtEveryChunkSize) {
  const std::string bytes = encode_frame(5, 6, "abc") + encode_frame(1, 2, "xy") +
                            encode_frame(5, 6, "def") + encode_frame(5, 0, "");
  for (std::size_t chunk_size = 1; chunk_size <= bytes.size(); ++chunk_size) {
    EXPECT_THAT(
        decode_all(bytes, chunk_size),
        ElementsAre(DecodedMessage{1, "xy"}, DecodedMessage{5, "abcdef"}, DecodedMessage{5, ""}));
  }
}

TEST(FrameTest, RejectsEveryFlippedBit) {
  const std::string frame = encode_frame(1, 7, "payload");
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string bytes = frame;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THROW(decode_all(bytes), CorruptDataError) << "bit=" << bit;
  }
}

TEST(FrameTest, NamesAnotherVersionOrCluster) {
  expect_rejection(encode_frame(1, 1, "x").replace(0, 1, 1, '\1'), "protocol version 1");
  expect_rejection(encode_frame(1, 1, "x").replace(8, 1, 1, '\0'), "cluster ID 0102030405060700");
}

TEST(FrameTest, RejectsInvalidFieldsUnderAValidChecksum) {
  expect_rejection(encode_frame(kStreamCount, 1, "x"), "unknown stream");
  expect_rejection(encode_frame(1, kMaxMessageSize + 1, "x"), "invalid");
  expect_rejection(encode_frame(1, 1, "xy"), "invalid");
  expect_rejection(encode_frame(1, 1, ""), "invalid");
  expect_rejection(encode_frame(1, 3, "x") + encode_frame(1, 2, "y"), "invalid");
  expect_rejection(encode_frame(1, kMaxMessageSize, std::string(kMaxFramePayloadSize + 1, 'x')),
                   "invalid");
}

TEST(FrameTest, RoundTripsAHello) {
  const Hello hello{.sender = 1,
                    .receiver = 2,
                    .boot_id = ~BootId{0},
                    .dial_count = ' ',
                    .first_sequence = 7,
                    .peer_address = "[::1]:7400",
                    .http_address = "node:7401"};
  EXPECT_EQ(decode_hello(encode_hello(hello)), hello);
  EXPECT_THROW(decode_hello("short"), CorruptDataError);
}

TEST(SendQueueTest, LetsControlMessagesOvertakePartlySentData) {
  SendQueue queue;
  const std::string data(5000, 'd');
  queue.push_message(kDataStream, data);
  std::string bytes;
  queue.pop_frames(kFrameClusterId, 1000, bytes);
  queue.push_message(3, "first");
  queue.push_message(0, "");
  queue.push_message(kHelloStream, "hello");
  while (queue.get_byte_count() > 0) {
    std::string batch;
    queue.pop_frames(kFrameClusterId, 1000, batch);
    EXPECT_LE(batch.size(), 1000 + kFrameHeaderSize);
    bytes += batch;
  }
  EXPECT_THAT(decode_all(bytes),
              ElementsAre(DecodedMessage{kHelloStream, "hello"}, DecodedMessage{3, "first"},
                          DecodedMessage{0, ""}, DecodedMessage{kDataStream, data}));
}

}  // namespace
}  // namespace neroli
