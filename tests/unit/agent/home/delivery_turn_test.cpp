#include "agent/home/delivery_turn.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

#include "net/unix_socket_owner.h"

namespace ferry::agent::home {
namespace {

TEST(DeliveryTurn, OutwaitsAnyDeliveryOfTheSameUser) {
  const std::string root = std::to_string(getpid()) + testing::TempDir();
  Fd first = take_delivery_turn("node", root, 1s);
  ASSERT_TRUE(first);
  const auto sockets = net::list_abstract_sockets("ferry-delivery-");
  if (!sockets.empty() && !net::find_unix_socket_owner(sockets[0].inode, sockets[0].name))
    GTEST_SKIP() << "the kernel does not tell a socket's owner";
  auto second = std::async(std::launch::async,
                           [&] { return static_cast<bool>(take_delivery_turn("node", root, 1s)); });
  EXPECT_EQ(second.wait_for(2s), std::future_status::timeout);
  first = Fd();
  EXPECT_TRUE(second.get());
}

}  // namespace
}  // namespace ferry::agent::home
