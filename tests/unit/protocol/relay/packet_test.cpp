#include "protocol/relay/packet.h"

#include <gtest/gtest.h>

namespace ferry::protocol::relay {
namespace {

std::string packet_of(std::string_view payload) {
  const Header header{Kind::data, static_cast<std::uint16_t>(payload.size())};
  return std::string(as_text(header.bytes())).append(payload);
}

TEST(PacketReader, FindsThePacketsWhateverThePortions) {
  const std::vector<std::string> payloads{"", "a", std::string(payload_bytes_max, 'b'), "", "cd"};
  std::string stream;
  for (const std::string& payload : payloads) stream += packet_of(payload);
  for (const std::size_t portion : {1, 7, 39, 40, 41, 100, 8000, 100'000}) {
    PacketReader reader;
    std::vector<std::string> found;
    const auto note = [&](const Header&, ByteView payload) {
      found.emplace_back(as_text(payload));
    };
    for (std::size_t at = 0; at < stream.size(); at += portion)
      ASSERT_TRUE(reader.read(as_bytes(stream.substr(at, portion)), note));
    EXPECT_EQ(found, payloads) << portion;
  }
}

TEST(PacketReader, RefusesAPacketThatIsTooLong) {
  const std::string stream = packet_of(std::string(payload_bytes_max + 1, 'x'));
  for (const std::size_t bytes : {sizeof(Header) + 1, stream.size()}) {
    EXPECT_FALSE(PacketReader().read(as_bytes(stream).first(bytes),
                                     [](const Header&, ByteView) { FAIL(); }));
  }
}

}  // namespace
}  // namespace ferry::protocol::relay
