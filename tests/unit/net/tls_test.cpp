#include "net/tls.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

namespace ferry::net {
namespace {

TEST(Tls, OffersTheCheapKeyExchangeFirst) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd server(ends[1]);
  TlsSocket::Claim claim{Key::random()};
  TlsSocket client = TlsSocket::client(Fd(ends[0]), &claim);
  ASSERT_EQ(client.shake_hands(), TlsSocket::Wait::readable);
  std::string hello(4096, '\0');
  hello.resize(std::max<ssize_t>(recv(server.get(), hello.data(), hello.size(), 0), 0));
  const std::string one_share_of_x25519("\x00\x33\x00\x26\x00\x24\x00\x1d\x00\x20", 10);
  EXPECT_THAT(hello, testing::HasSubstr(one_share_of_x25519));
}

}  // namespace
}  // namespace ferry::net
